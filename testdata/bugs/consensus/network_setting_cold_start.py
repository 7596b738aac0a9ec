"""B7, W1, W7: a cold start ends at the trusted hash although the node follows a network that `settings set` added.

The configuration has only trusted hashes. s2 is down when the network is added, and the watermark advances by 150
ledgers. The catalog and s0 then lose their disks, and s1, which has the newest record, starts late. The endpoint is
healthy and current. --no-trigger adds the network before s2 stops.
"""
from harness import *


def main():
    cluster = NetworkCluster(coordinator_count=1, close_interval="100ms", has_network=False)
    cluster.start()
    cluster.require_synced()
    if HAS_TRIGGER:
        cluster.kill("s2")
    require(cluster.run_admin("settings", "set", "network=" + cluster.get_url("network")).returncode == 0, "the network is added")
    time.sleep(1)
    cluster.kill("s2")
    watermark = advance_watermark(cluster, 150)
    cluster.kill()
    cluster.wipe_disks("c0", "s0")
    cluster.start("c0", "s0", "s2", *cluster.workers)
    return check_watermark_fall(cluster, watermark, "s2", timeout_seconds=100)


run_script(main)
