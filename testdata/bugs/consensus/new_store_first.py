"""K3 (B7, W1): after the loss of the catalog, a store that has never connected resets the watermark to 0.

The node has the default `stores = 1`. --no-trigger starts the member before the new store.
--undercount runs the second documented case: three members, and `stores = 1` in the restored configuration.
"""
from harness import *


def main():
    is_undercount = "--undercount" in sys.argv
    cluster = NetworkCluster(coordinator_count=1, store_count=3 if is_undercount else 1)
    cluster.start()
    watermark = cluster.require_synced()["watermark"]
    cluster.kill()
    cluster.wipe_disks("c0")
    if is_undercount:
        cluster.wipe_disks("s0")
        cluster.start("c0", flags=["--stores", 1, "--replicas", 1] if HAS_TRIGGER else [])
        cluster.start("s0")
        return check_watermark_fall(cluster, watermark, "s0", timeout_seconds=15)
    cluster.start("c0")
    if not HAS_TRIGGER:
        cluster.start("s0")
        cluster.require_synced()
    cluster.start("s1")
    return check_watermark_fall(cluster, watermark, "s1")


run_script(main)
