#!/usr/bin/env python3
"""W6, G1: with one of two stores down, the restart of a following coordinator ends status until that store returns.

All three coordinators run again, and the leader is unchanged. --no-trigger omits the restart.
"""
from common import *


def main(is_triggered: bool) -> bool:
    cluster = Cluster(store_count=2, worker_count=1)
    cluster.start_nodes()
    cluster.wait_until_synced()
    time.sleep(5)  # The third coordinator may still be joining the catalog.
    leader = cluster.get_leader()
    cluster.kill_nodes("s1")
    require_value(cluster.wait_for_status(lambda status: not all(store["connected"] for store in status["stores"]), 20), "status lists s1 as disconnected")
    if is_triggered:
        follower = next(name for name in cluster.coordinators if name != leader)
        cluster.kill_nodes(follower)
        cluster.start_nodes(follower)
    time.sleep(5)
    status = cluster.wait_for_status(lambda status: True, 15)
    log_message(str(cluster.query_store("s0", "/v1/status"))[:400])
    log_message("terms:", {name: (cluster.directory / f"{name}.log").read_text().count("msg=leading") for name in cluster.coordinators})
    return status is None


run_script(main)
