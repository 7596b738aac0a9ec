#!/usr/bin/env python3
"""W6, G1: with one of two stores down, the restart of a following coordinator ends status until that store returns.

All three coordinators run again, and the leader is unchanged. --no-trigger omits the restart.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(store_count=2, worker_count=1)
    cluster.start()
    cluster.require_synced()
    time.sleep(5)  # The third coordinator may still be joining the catalog.
    leader = cluster.get_leader()
    cluster.kill("s1")
    require(cluster.wait_for_status(lambda status: not all(store["connected"] for store in status["stores"]), 20), "status lists s1 as disconnected")
    if HAS_TRIGGER:
        follower = next(name for name in cluster.coordinators if name != leader)
        cluster.kill(follower)
        cluster.start(follower)
    time.sleep(5)
    status = cluster.wait_for_status(lambda status: True, 15)
    log(str(cluster.query_store("s0", "/v1/status"))[:400])
    log("terms:", {name: (cluster.directory / f"{name}.log").read_text().count("msg=leading") for name in cluster.coordinators})
    return status is None


run_script(main)
