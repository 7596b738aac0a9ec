#!/usr/bin/env python3
"""The removal of a lost store during a cold start exits 0, and a restart of the coordinator with its disk undoes it.

Two of five stores are gone, and the coordinator restarts between their removals. --no-trigger omits that restart.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=5, worker_count=1, init_flags=["--replicas", 3])
    cluster.start()
    cluster.require_synced()
    cluster.kill()
    cluster.start("c0", "s0", "s1", "s2", "w0")
    require(wait_until(lambda: cluster.remove_lost_member("s3"), 20, 1), "s3 is removed")
    if HAS_TRIGGER:
        cluster.kill("c0")
        cluster.start("c0")
    require(wait_until(lambda: cluster.remove_lost_member("s4"), 20, 1), "s4 is removed")
    status = cluster.wait_for_status(lambda status: True, 10, "s0")
    log(describe_status(status or cluster.query_store("s0", "/v1/status")))
    return not status


run_script(main)
