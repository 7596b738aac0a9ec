#!/usr/bin/env python3
"""W1, B7: with an even number of stores, the removed half confirms the leader that another one has replaced.

Two coordinators and half of the stores are paused. The third coordinator restarts, and the operator tries to continue without the paused
members. The two sides then change places, as in a partition.
Two stores by default, and four with --four. --unsafe forces the side to continue, as the script first required.
--no-trigger runs three stores, and pauses one.
"""
from harness import *


def main() -> bool:
    store_count = (4 if "--four" in sys.argv else 2) if HAS_TRIGGER else 3
    cluster = NetworkCluster(store_count=store_count, worker_count=1, close_interval="200ms", init_flags=["--replicas", store_count // 2 + 1])
    paused_stores, running_stores = cluster.stores[-(store_count // 2):], cluster.stores[:-(store_count // 2)]
    cluster.start()
    cluster.require_synced()
    time.sleep(4)
    leader = cluster.get_leader()
    follower, survivor = [name for name in cluster.coordinators if name != leader]
    watermark = advance_watermark(cluster, 0)
    cluster.send_signal(signal.SIGSTOP, leader, follower, *paused_stores)
    cluster.kill(survivor)
    cluster.start(survivor)
    watermark = continue_without(cluster, [*paused_stores, leader, follower], "s0", watermark)
    if "--unsafe" in sys.argv:
        watermark = force_continuation(cluster, [*paused_stores, leader, follower], "s0")
    cluster.send_signal(signal.SIGSTOP, survivor, "w0", *running_stores)
    cluster.send_signal(signal.SIGCONT, leader, follower, *paused_stores)
    return check_watermark_fall(cluster, watermark, paused_stores[0], 15) or check_recovery(cluster, watermark, "s0")


run_script(main)
