#!/usr/bin/env python3
"""The repair after the loss of a zone leaves space for new ledgers, also if status had said that its copies do not fit.

Trigger: three zones have one store and one coordinator each, and a third of each disk is free. One zone is killed.
Expected: the watermark continues to advance after store_timeout, and status says that copies wait for disk space.
With --no-trigger 60% of each disk is free, and no copy waits. Requires root, for tmpfs.
"""
from storage_common import *

STORE_TIMEOUT_SECONDS = 15


def check_repair() -> bool:
    cluster = start_following_cluster(has_zones=True, coordinator_flags=["--store-timeout", f"{STORE_TIMEOUT_SECONDS}s"])
    cluster.wait_for_status(lambda status: all(zone["survives_loss"] for zone in status["zones"]), 30)
    resize_disks(cluster, 0.34 if HAS_TRIGGER else 0.6)
    cluster.kill(cluster.stores[2], cluster.coordinators[2])
    time.sleep(STORE_TIMEOUT_SECONDS + 21)
    has_advanced = check_watermark_advances(cluster)
    is_waiting = "wait for disk space" in str(cluster.get_status()["errors"])
    return not has_advanced or is_waiting != HAS_TRIGGER


run_script(check_repair)
