"""K4, second case (B7, W1): a catalog from between a drain and the replacement lowers the watermark.

s0 is drained, the disks of c0, s1 and s2 are copied, s3 joins, and the watermark advances.
The three disks are then restored, and s3, which has the newest record, is absent. --no-trigger copies the disks after s3 has joined.
"""
from harness import *


def main():
    cluster = NetworkCluster(coordinator_count=1, close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    time.sleep(4)
    cluster.kill("s0")
    time.sleep(0.5)
    require(cluster.run_admin("store", "drain", "s0").returncode == 0, "the drain of s0 succeeds")
    cluster.stores = ["s1", "s2"]
    cluster.require_synced()

    def add_replacement():
        require(cluster.run_admin("store", "add", "s3").returncode == 0, "s3 is added")  # store_names stays as it is.
        cluster.stores.append("s3")
        cluster.start("s3")
        require(cluster.wait_for_status(lambda status: len(status["stores"]) == 3, 20), "s3 joins")
        advance_watermark(cluster, 5)

    if not HAS_TRIGGER:
        add_replacement()
    cluster.kill()
    cluster.save_disks("c0", "s1", "s2")
    cluster.start()
    cluster.require_synced()
    if HAS_TRIGGER:
        add_replacement()
    watermark = advance_watermark(cluster, 20)
    cluster.kill()
    cluster.restore_disks("c0", "s1", "s2")
    cluster.start("c0", "s1", "s2")
    return check_watermark_fall(cluster, watermark, "s1", timeout_seconds=15)


run_script(main)
