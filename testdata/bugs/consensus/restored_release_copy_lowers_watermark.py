#!/usr/bin/env python3
"""A file copy of the directories of c11488c6 passes for the original, so its restore lowers the watermark of a following node.

Promise: the watermark never moves backward; a start on copied directories withholds it until the node has caught up.
Trigger: a following node of c11488c6 is stopped, and its directories are copied before the upgrade. The upgraded node
advances, and the copies are restored. --no-trigger makes the copies after the upgrade.
Expected: no watermark below the reported one.
"""
from harness import *


def main() -> bool:
    set_default_binary(os.environ["LEDGERSYNC_FORMAT_3_BINARY"])
    cluster = NetworkCluster(coordinator_count=1, store_count=3, worker_count=1, close_interval="100ms")
    members = cluster.coordinators + cluster.stores
    cluster.start().require_synced()
    advance_watermark(cluster, 10)
    cluster.stop()
    cluster.binary = BINARY
    if not HAS_TRIGGER:
        cluster.start().require_synced()
        advance_watermark(cluster, 10)
        cluster.stop()
    cluster.save_disks(*members)
    cluster.start()
    watermark = advance_watermark(cluster, 60)
    cluster.stop()
    cluster.restore_disks(*members)
    cluster.start()
    return check_watermark_fall(cluster, watermark, "s0", 30)


run_script(main)
