#!/usr/bin/env python3
"""`settings set replicas=3` is accepted with one of three stores down, and stops the watermark (W9, by analogy with G2).

The command must be refused, or the watermark must advance. With --no-trigger all stores run.
"""
from harness import *


def check_behavior() -> bool:
    network = start_network(generate_chain(ledger_count=1023), "100ms")
    cluster = Cluster("cluster", "--mirror", network.url + "/archive", "--network", network.url, store_count=3).start()
    require(cluster.wait_for_status(lambda status: status["state"] == "synced" and len(status["stores"]) == 3), "the cluster is not synced with 3 stores")
    if HAS_TRIGGER:
        cluster.kill("store-2")
        require(cluster.wait_for_status(lambda status: not status["stores"][2]["connected"]), "store-2 is still connected")
    exit_code, output = run_command("settings", "set", "--config", cluster.config_path, "replicas=3")
    log(f"settings set exits {exit_code}:", get_last_lines(output))
    watermark = cluster.get_status()["watermark"]
    has_advanced = cluster.wait_for_status(lambda status: status["watermark"] > watermark + 20, 15)
    log(describe_status(cluster.get_status()))
    return not has_advanced


run_script(check_behavior)
