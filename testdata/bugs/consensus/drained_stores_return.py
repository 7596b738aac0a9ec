"""K4, first case (B7, W1): drained stores return after the loss of the catalog, and the watermark later falls.

s0 and s1 are removed as lost, and replaced by s3 and s4. After a loss of the catalog they start first
and reach the tip. After a second loss, the three members report less. --no-trigger starts the members both times.
"""
from harness import *


def main():
    cluster = NetworkCluster(coordinator_count=1, close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    time.sleep(4)
    watermark = advance_watermark(cluster, 0)
    cluster.kill("s0", "s1")
    members = ["s2", "s3", "s4"]
    for name in ("s0", "s1"):  # They were a majority of the voters.
        require(wait_until(lambda: cluster.remove_lost_member(name, "--unsafe"), 20, 1), f"{name} is removed")
    cluster.stores = ["s2"]
    # They may have reported more, so s2 must first reach the tip, which it cannot with two replicas.
    require(wait_until(lambda: cluster.run_admin("settings", "set", "replicas=1").returncode == 0, 20, 1), "replicas is lowered")
    if require(cluster.wait_for_status(lambda status: True, 30), "the node reports without s0 and s1")["watermark"] < watermark:
        return True
    for name in ("s3", "s4"):
        cluster.add_store(name)
    require(wait_until(lambda: cluster.run_admin("settings", "set", "replicas=2").returncode == 0, 20, 1), "replicas is raised")
    cluster.require_synced()
    watermark = advance_watermark(cluster, 0)
    cluster.kill()
    cluster.wipe_disks("c0")
    first_stores = ["s0", "s1"] if HAS_TRIGGER else members
    cluster.start("c0", *first_stores, *cluster.workers)
    if check_watermark_fall(cluster, watermark, first_stores[0], timeout_seconds=40):
        return True
    if not HAS_TRIGGER or cluster.query_store("s0", "/v1/status")[0] == 200:  # The drained stores alone may have no status.
        watermark = advance_watermark(cluster, 20, first_stores[0])
    cluster.kill()
    cluster.wipe_disks("c0")
    cluster.start("c0", *members)
    return check_watermark_fall(cluster, watermark, "s2") or advance_watermark(cluster, 0, "s2") < watermark


run_script(main)
