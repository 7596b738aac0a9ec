#!/usr/bin/env python3
"""A drain during a cold start exits 0, and a restart of the coordinator with its catalog undoes it.

Two of five stores are gone, and the coordinator restarts between their drains. --no-trigger omits that restart.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=5, worker_count=1, init_flags=["--replicas", 3])
    cluster.start()
    cluster.require_synced()
    cluster.kill()
    cluster.start("c0", "s0", "s1", "s2", "w0")
    if cluster.run_admin("store", "drain", "s3").returncode != 0:
        return False
    if HAS_TRIGGER:
        cluster.kill("c0")
        cluster.start("c0")
    require(cluster.run_admin("store", "drain", "s4").returncode == 0, "s4 is drained")
    return not cluster.wait_for_status(lambda status: True, 10, "s0")


run_script(main)
