#!/usr/bin/env python3
"""B7: after the loss of the catalog, drains without --discard-last-copies drop the last copies of reported ledgers.

s0 is stopped while the watermark advances. The node restarts with an empty catalog and only s0, and s1 and s2 are drained,
or removed as lost without --unsafe.
--no-trigger keeps the catalog, and the second drain is then refused.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, worker_count=1, close_interval="100ms")
    cluster.start()
    cluster.require_synced()
    run_binary("settings", "set", "replicas=3", "--config", cluster.config_path, check=True)
    time.sleep(2)
    cluster.require_synced()
    cluster.kill("s0")
    time.sleep(1)
    run_binary("settings", "set", "replicas=2", "--config", cluster.config_path, check=True)
    watermark = advance_watermark(cluster, 20)
    cluster.kill()
    if HAS_TRIGGER:
        cluster.wipe_disks("c0")
    cluster.start("c0", "s0")
    for name in ("s1", "s2"):
        if cluster.run_admin("store", "drain", name).returncode != 0 and not cluster.remove_lost_member(name):
            return check_recovery(cluster, watermark, "s0")
    return check_watermark_fall(cluster, watermark, "s0", 10)


run_script(main)
