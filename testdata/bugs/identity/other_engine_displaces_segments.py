#!/usr/bin/env python3
"""D6, G1: segment files of a node with another engine have the same IDs, so they are marked and displace the store's own copies.

Two nodes of one chain use the engines replay and meta. Trigger: the files of one are copied into the other's stopped store.
Control: nothing is copied. Then a second store is added with replicas=2, and finally the catalog is lost. No mirror runs.
"""
from harness import *


def check() -> bool:
    chain = write_chain({**MEDIUM_CHAIN, "ledgers": 1023})
    run_binary("sim", "lake", "--data", chain, "--output", chain / "lake", check=True)
    nodes = [StorageCluster(chain, store_count=1, replica_count=1, init_flags=flags) for flags in ([], ["--engine", "meta", "--meta-source", chain / "lake"])]
    for node in nodes:
        node.start()
        node.require_synced()
        node.stop()
        node.kill("mirror")
    other, node = sorted(nodes, key=lambda cluster: cluster.list_segments("s0")[256].name)  # The first name of a range is kept.
    log("own:", node.list_segments("s0")[256].name, "other:", other.list_segments("s0")[256].name, "own engine is replay:", node is nodes[0])
    own_contents = {path.read_bytes() for path in node.list_segments("s0").values()}
    for path in other.list_segments("s0").values():
        if HAS_TRIGGER and not (node.directory / "s0/segments" / path.name).exists():
            shutil.copy(path, node.directory / "s0/segments")
    node.start().require_synced()
    node.add_store("s1")
    node.require_synced()
    require(node.run_admin("settings", "set", "replicas=2").returncode == 0, "settings set failed")
    is_replicated = wait_until(lambda: len(node.list_segments("s1")) == len(own_contents), 15)
    deleted_count = len(own_contents - {path.read_bytes() for path in node.directory.rglob("*.segment")})
    log(f"{deleted_count} of {len(own_contents)} own segments are deleted;", describe_status(node.get_status()))
    node.kill("c0")
    shutil.rmtree(node.directory / "c0")
    node.start("c0")
    is_synced = node.wait_for_status(lambda status: status["state"] == "synced", 15)
    log("after the loss of the catalog:", describe_status(node.get_status()), "ledger 300:", node.check_ledger("s0", 300))
    return bool(deleted_count) or not is_replicated or not is_synced


run_script(check)
