#!/usr/bin/env python3
"""W3, S8: once another node's directory has connected to a coordinator without a catalog, the healthy stores refuse
every ledger as "the directory of another node", also after that store is stopped.

--no-trigger leaves s2 stopped throughout.
"""
from harness import *


def main() -> bool:
    cluster, other = NetworkCluster(coordinator_count=1, worker_count=1), NetworkCluster(coordinator_count=1, worker_count=1)
    for node in (cluster, other):
        node.start()
        node.require_synced()
        time.sleep(1)
        node.kill()
    cluster.wipe_disks("c0", "s2")
    shutil.copytree(other.directory / "s2", cluster.directory / "s2")
    cluster.start("c0", "s0", "s1")
    require(wait_until(lambda: cluster.query_store("s0", "/v1/ledgers/5")[0] == 200, 20), "s0 serves ledger 5")
    if HAS_TRIGGER:
        cluster.start("s2")
        require(wait_until(lambda: cluster.processes["s2"].poll() == 2, 20), "s2 exits 2")
    time.sleep(3)
    is_served = wait_until(lambda: cluster.query_store("s0", "/v1/ledgers/5")[0] == 200, 10)
    log(str(cluster.query_store("s0", "/v1/ledgers/5"))[:160], str(cluster.query_store("s0", "/v1/status"))[:200])
    return not is_served


run_script(main)
