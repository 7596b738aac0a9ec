"""W1, W6, B7: after one coordinator has continued alone, the other two later form a second node.

All coordinators are stopped, and one is started. The other two start again while it and s2 are paused. They elect a leader, and the
watermark advances. The paused coordinator then resumes, and must not report its stale watermark.
--no-trigger lets the two join before the pause.
"""
from harness import *


def main():
    cluster = NetworkCluster(close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    time.sleep(4)
    cluster.kill(*cluster.coordinators)
    cluster.start("c0")
    advance_watermark(cluster, 10)
    if not HAS_TRIGGER:
        cluster.start("c1", "c2")
        time.sleep(8)
    cluster.send_signal(signal.SIGSTOP, "c0", "s2")
    cluster.start("c1", "c2")
    watermark = require(continue_without(cluster, ["s2"], "s0", 0), "the node continues")
    cluster.send_signal(signal.SIGCONT, "c0", "s2")
    lowest = find_lowest_watermark(cluster, cluster.stores, 6)
    log(f"watermark: earlier {watermark}, lowest afterwards {lowest}")
    return lowest < watermark


run_script(main)
