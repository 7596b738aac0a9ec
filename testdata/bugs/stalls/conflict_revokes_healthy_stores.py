#!/usr/bin/env python3
"""W3, S8: once another node's directory has connected to a coordinator without a catalog, the healthy stores refuse
every ledger as "the directory of another node", also after that store is stopped.

--no-trigger leaves s2 stopped throughout.
"""
from common import *


def main(is_triggered: bool) -> bool:
    cluster, other = Cluster(coordinator_count=1, worker_count=1), Cluster(coordinator_count=1, worker_count=1)
    for node in (cluster, other):
        node.start_nodes()
        node.wait_until_synced()
        time.sleep(1)
        node.kill_nodes()
    cluster.wipe_disks("c0", "s2")
    shutil.copytree(other.directory / "s2", cluster.directory / "s2")
    cluster.start_nodes("c0", "s0", "s1")
    require_value(wait_until(lambda: cluster.query_store("s0", "/v1/ledgers/5")[0] == 200, 20), "s0 serves ledger 5")
    if is_triggered:
        cluster.start_nodes("s2")
        require_value(wait_until(lambda: "stores of one node" in (cluster.directory / "s2.log").read_text(), 20), "the leader reports the conflict")
        cluster.kill_nodes("s2")
    time.sleep(3)
    is_served = wait_until(lambda: cluster.query_store("s0", "/v1/ledgers/5")[0] == 200, 10)
    log_message(str(cluster.query_store("s0", "/v1/ledgers/5"))[:160], str(cluster.query_store("s0", "/v1/status"))[:200])
    return not is_served


run_script(main)
