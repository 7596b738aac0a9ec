#!/usr/bin/env python3
"""B7, W1: the restore of a machine from before the replacement of a store lowers the watermark.

A new machine replaces s1, under its name. The machine of c0 and s0 is then restored from before that, while the new s1 is stopped.
The operator drains s1, taking it for the former one. --no-trigger omits the drain.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=2, worker_count=1, close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    cluster.kill("c0", "s0")
    cluster.save_disks("c0", "s0")
    cluster.start("c0", "s0")
    advance_watermark(cluster, 1, "s0")
    cluster.kill("s1")
    cluster.wipe_disks("s1")
    cluster.start("s1").require_synced()
    watermark = advance_watermark(cluster, 20, "s1")
    cluster.kill()
    cluster.restore_disks("c0", "s0")
    cluster.start("c0", "s0")
    require(wait_until(lambda: "s1" in str(cluster.query_store("s0", "/v1/status")), 30), "the node waits for s1")
    if HAS_TRIGGER:
        cluster.run_admin("store", "drain", "s1")
    return check_watermark_fall(cluster, watermark, "s0", 12) or check_recovery(cluster, watermark, "s1")


run_script(main)
