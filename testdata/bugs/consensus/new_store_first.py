"""B7, W1: after the loss of the coordinator's disk, a store that has never connected resets the watermark to 0.

The node has one store. --no-trigger starts the member before the new store.
"""
from harness import *


def main():
    cluster = NetworkCluster(coordinator_count=1, store_count=1)
    cluster.start()
    watermark = cluster.require_synced()["watermark"]
    cluster.kill()
    cluster.wipe_disks("c0")
    cluster.start("c0")
    if not HAS_TRIGGER:
        cluster.start("s0")
        cluster.require_synced()
    cluster.start("s1")
    return check_watermark_fall(cluster, watermark, "s1") or check_recovery(cluster, watermark, "s0")


run_script(main)
