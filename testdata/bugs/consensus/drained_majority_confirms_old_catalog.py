#!/usr/bin/env python3
"""B7, W1: drained stores that kept running end the cold start of a coordinator that has missed their drains.

A follower, s1 and s2 are paused, the two stores are drained, and the watermark advances. A drain needs a quorum, so s2 is paused once s1
has left. The others then stop, the paused processes resume, and the former leader starts on a disk from before the drains.
--no-trigger keeps its present disk.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(worker_count=1, close_interval="200ms", init_flags=["--replicas", 3])
    cluster.start()
    cluster.require_synced()
    cluster.kill("w0")
    time.sleep(4)  # Every coordinator is a voter by then, and has the last watermark.
    leader = cluster.get_leader()
    paused, other = [name for name in cluster.coordinators if name != leader]
    cluster.send_signal(signal.SIGSTOP, paused, "s1")
    cluster.save_disks(leader)
    for name, replica_count in (("s1", 2), ("s2", 1)):
        cluster.send_signal(signal.SIGSTOP, name)
        require(cluster.wait_for_status(lambda status: not all(store["connected"] for store in status["stores"]), 30, "s0"), f"{name} is absent")
        require(cluster.run_admin("settings", "set", f"replicas={replica_count}").returncode == 0, "replicas is lowered")
        require(cluster.run_admin("store", "drain", name).returncode == 0, f"{name} is drained")
        time.sleep(4)  # Another member has taken its vote by then.
    cluster.start("w0")
    watermark = advance_watermark(cluster, 20, "s0")
    cluster.kill(leader, other, "s0", "w0")
    if HAS_TRIGGER:
        cluster.restore_disks(leader)
    cluster.send_signal(signal.SIGCONT, paused, "s1", "s2")
    cluster.start(leader)
    return check_watermark_fall(cluster, watermark, "s1", 15) or check_recovery(cluster, watermark, "s0")


run_script(main)
