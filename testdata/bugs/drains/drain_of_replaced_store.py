#!/usr/bin/env python3
"""B7, W1: without store_names, the drain of a store that was already replaced lowers the watermark after a restore.

s2 replaces s1. The machine of c0 and s0 is then restored from before that, with its members file, while s2 is stopped.
The leader awaits s1, which is drained again. --no-trigger keeps the current members file.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=2, worker_count=1, close_interval="200ms")
    members_path = Path(f"{cluster.config_path}.members")
    cluster.start()
    cluster.require_synced()
    cluster.kill("c0", "s0")
    cluster.save_disks("c0", "s0")
    old_members = members_path.read_text()
    cluster.start("c0", "s0")
    advance_watermark(cluster, 1, "s0")
    cluster.kill("s1")
    cluster.start("s2")
    require(wait_until(lambda: cluster.run_admin("store", "drain", "s1").returncode == 0, 20, 1), "s1 is drained")
    watermark = advance_watermark(cluster, 20, "s2")
    cluster.kill()
    cluster.restore_disks("c0", "s0")
    if HAS_TRIGGER:
        members_path.write_text(old_members)
    cluster.start("c0", "s0")
    require(wait_until(lambda: "1 of " in str(cluster.query_store("s0", "/v1/status")), 30), "the leader has heard s0, and waits")
    require(cluster.run_admin("store", "drain", "s1").returncode in (0, 4), "the second drain of s1 is complete or pending")
    if check_watermark_fall(cluster, watermark, "s0", 12):
        return True
    cluster.start("s2")
    return require(cluster.wait_for_status(lambda status: True, 20, "s2"), "the node reports once s2 runs")["watermark"] < watermark


run_script(main)
