#!/usr/bin/env python3
"""B7, W1: drained stores that kept running end the cold start of a coordinator that has missed their drains.

A follower, s1 and s2 are paused, the two stores are drained, and the watermark advances. The others then stop, the paused
processes resume, and the former leader starts on a disk from before the drains. --no-trigger keeps its present disk.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(worker_count=1, close_interval="200ms", init_flags=["--replicas", 3])
    proxies = add_coordinator_proxies(cluster)
    cluster.start()
    cluster.require_synced()
    cluster.kill("w0")
    time.sleep(4)  # Every coordinator is a voter by then, and has the last watermark.
    leader = cluster.get_leader()
    paused, other = [name for name in cluster.coordinators if name != leader]
    cluster.send_signal(signal.SIGSTOP, paused, "s1", "s2")
    for name in (leader, paused):
        proxies[name][1].reset_connections()  # The paused follower would read the drains from its sockets.
    cluster.save_disks(leader)
    require(wait_until(lambda: "[s1 s2] are not connected" in str(cluster.query_store("s0", "/v1/status")), 30), "s1 and s2 are disconnected")
    for name in ("s1", "s2"):
        require(cluster.run_admin("store", "drain", name).returncode in (0, 4), f"the drain of {name} is complete or pending")
    require(cluster.run_admin("settings", "set", "replicas=1").returncode == 0, "replicas is lowered")
    cluster.start("w0")
    watermark = advance_watermark(cluster, 20, "s0")
    cluster.kill(leader, other, "s0", "w0")
    if HAS_TRIGGER:
        cluster.restore_disks(leader)
    cluster.send_signal(signal.SIGCONT, paused, "s1", "s2")
    cluster.start(leader)
    return check_watermark_fall(cluster, watermark, "s1", 15)


run_script(main)
