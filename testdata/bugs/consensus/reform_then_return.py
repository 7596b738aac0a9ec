"""W1, W6, B7: after a --reform that follows the manual, the old coordinators later form a second catalog.

Two coordinators are stopped, and the third is started once with --reform. The two start again while it and s2 are
paused. They elect a leader of their old membership, and the watermark advances. The re-formed coordinator then
resumes and reports its stale watermark. --no-trigger lets the two join before the pause.
"""
from harness import *


def main():
    cluster = NetworkCluster(close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    time.sleep(4)
    cluster.kill(*cluster.coordinators)
    cluster.start("c0", flags=["--reform"])
    advance_watermark(cluster, 10)
    if not HAS_TRIGGER:
        cluster.start("c1", "c2")
        time.sleep(8)
    cluster.send_signal(signal.SIGSTOP, "c0", "s2")
    cluster.start("c1", "c2")
    drain_if_awaited(cluster, "s2", "s0")
    watermark = advance_watermark(cluster, 20, "s0")
    cluster.send_signal(signal.SIGCONT, "c0", "s2")
    lowest = find_lowest_watermark(cluster, cluster.stores, 6)
    log(f"watermark: earlier {watermark}, lowest afterwards {lowest}")
    return lowest < watermark


run_script(main)
