#!/usr/bin/env python3
"""An original directory proves that it is the newest, although its member has since run on another directory.

Promise: the watermark never moves backward, also if disks come back empty or old.
Trigger: a following node of one coordinator and one store. The store is replaced by one on an empty directory, and the node advances.
The store then starts on its former directory again, and the coordinator on an empty one. With --move, both members instead move to
copies of their directories, advance, and return to the originals. --no-trigger returns to copies of the originals.
Expected: no watermark below the reported one.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1, close_interval="100ms")
    cluster.start().require_synced()
    advance_watermark(cluster, 10)
    if "--move" in sys.argv:
        cluster.stop()
        cluster.save_disks("c0", "s0")
        cluster.data_directories = {name: cluster.directory / f"{name}.old" for name in ("c0", "s0")}
    else:
        cluster.stop("s0")
        cluster.data_directories = {"s0": cluster.directory / "s0.new"}
    cluster.start().require_synced()
    watermark = advance_watermark(cluster, 60)
    cluster.stop()
    cluster.data_directories = {}
    if not HAS_TRIGGER:
        cluster.save_disks("c0", "s0")
        cluster.restore_disks("c0", "s0")
    if "--move" not in sys.argv:
        cluster.wipe_disks("c0")
    cluster.start()
    return check_watermark_fall(cluster, watermark, "s0", 40)


run_script(main)
