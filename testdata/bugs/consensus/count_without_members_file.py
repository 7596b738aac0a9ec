"""B7, W1: a new store resets the watermark to 0 once the coordinator's machine is lost, with all but the configuration file.

--no-trigger keeps the coordinator's disk.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1)
    cluster.start()
    watermark = cluster.require_synced()["watermark"]
    cluster.kill()
    if HAS_TRIGGER:
        cluster.wipe_disks("c0")
    cluster.start("c0", "s1")
    return check_watermark_fall(cluster, watermark, "s1") or check_recovery(cluster, watermark, "s0")


run_script(main)
