#!/usr/bin/env python3
"""`store drain --data DIR` drains a store of another cluster if LEDGERSYNC_CONFIG is set (E7).

The flag must take precedence over the file, or the command must fail. With --no-trigger the variable is unset.
"""
from harness import *


def list_active_stores(endpoint: Endpoint) -> list[str]:
    return [store["name"] for store in endpoint.require_synced()["stores"] if not store.get("draining")]


def check_behavior() -> bool:
    flags = get_source_flags(generate_chain())
    cluster, node = Cluster("production", *flags, store_count=3).start(), Node("staging", *flags, "--stores", 3)
    require(wait_until(lambda: len(list_active_stores(cluster)) == len(list_active_stores(node)) == 3, 30), "a node has fewer than 3 stores")
    if HAS_TRIGGER:
        ENVIRONMENT["LEDGERSYNC_CONFIG"] = str(cluster.config_path)
    exit_code, output = run_command("store", "drain", "--data", node.directory, "store-2")
    log(f"store drain exits {exit_code}:", get_last_lines(output))
    time.sleep(2)
    log(f"active stores of --data: {list_active_stores(node)}; of the other cluster: {list_active_stores(cluster)}")
    return len(list_active_stores(cluster)) < 3


run_script(check_behavior)
