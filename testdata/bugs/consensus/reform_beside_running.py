"""W1, B7: a takeover while the other coordinators are paused makes two leaders, and one reports a stale watermark.

The leader, one follower and s2 are paused. The third coordinator is restarted, s2 is drained, and the watermark
advances. The two sides then change places for 3 s, as in a partition.
--no-trigger kills the two coordinators instead of pausing them.
"""
from harness import *


def main():
    cluster = NetworkCluster(close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    time.sleep(4)
    leader = cluster.get_leader()
    follower, survivor = [name for name in cluster.coordinators if name != leader]
    cluster.send_signal(signal.SIGSTOP, leader, follower, "s2")
    if not HAS_TRIGGER:
        cluster.kill(leader, follower)
    cluster.kill(survivor)
    cluster.start(survivor)
    watermark = require(continue_without(cluster, ["s2"], "s0", 0), "the node continues")
    cluster.send_signal(signal.SIGSTOP, survivor, "s0", "s1")
    cluster.send_signal(signal.SIGCONT, leader, follower, "s2")
    threading.Timer(3, cluster.send_signal, (signal.SIGCONT, survivor, "s0", "s1")).start()
    lowest = find_lowest_watermark(cluster, cluster.stores, 10)
    log(f"watermark: earlier {watermark}, lowest afterwards {lowest}")
    return lowest < watermark


run_script(main)
