#!/usr/bin/env python3
"""B7, W1: the removal of a store that one with another name has already replaced lowers the watermark after a restore.

s2 replaces s1. The machine of c0 and s0 is then restored from before that, while s2 is stopped. The node awaits s1, which the operator
removes as lost. Only store_names has s2; --old-configuration restores that too.
--no-trigger omits the restore.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=2, worker_count=1, close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    cluster.kill("c0", "s0")
    cluster.save_disks("c0", "s0")
    old_configuration = cluster.config_path.read_text()
    cluster.start("c0", "s0")
    advance_watermark(cluster, 1, "s0")
    cluster.kill("s1")
    cluster.add_store("s2")
    require(wait_until(lambda: cluster.run_admin("store", "drain", "s1").returncode == 0, 20, 1), "s1 is drained")
    cluster.stores.remove("s1")
    watermark = advance_watermark(cluster, 20, "s2")
    cluster.kill()
    if HAS_TRIGGER:
        cluster.restore_disks("c0", "s0")
    if "--old-configuration" in sys.argv:
        cluster.config_path.write_text(old_configuration)
    cluster.start("c0", "s0")
    if HAS_TRIGGER:
        require(wait_until(lambda: "store s1" in str(cluster.query_store("s0", "/v1/status")), 30), "the node waits for s1")
        require(cluster.remove_lost_member("s1"), "the removal of s1 is complete or pending")
    return check_watermark_fall(cluster, watermark, "s0", 12) or check_recovery(cluster, watermark, "s2")


run_script(main)
