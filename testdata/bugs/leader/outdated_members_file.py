#!/usr/bin/env python3
"""B7: after the loss of the catalog, a leader believes its outdated members file although the other coordinators have a current one.

While c0 is stopped, s1 replaces s0. Every catalog is then lost, and s0 connects first. --no-trigger keeps c0 running.
"""
from common import *


def main(is_triggered: bool) -> bool:
    cluster = Cluster(store_count=1, worker_count=1, close_interval="200ms")
    for name in cluster.coordinators:
        cluster.extra_flags[name] = ["--config", shutil.copy(cluster.config_path, cluster.config_path.with_name(f"{name}.toml"))]
    cluster.start_nodes()
    cluster.wait_until_synced()
    time.sleep(4)  # Every coordinator is a voter by then.
    cluster.kill_nodes("s0", *(["c0"] if is_triggered else []))
    cluster.start_nodes("s1")
    require_value(wait_until(lambda: cluster.run_admin("store", "drain", "--discard-last-copies", "s0").returncode == 0, 20, 1), "s0 is drained")
    watermark = advance_watermark(cluster, 20, "s1")
    cluster.kill_nodes()
    cluster.wipe_disks(*cluster.coordinators)
    cluster.start_nodes(*cluster.coordinators, "s0")
    if check_watermark_fall(cluster, watermark, "s0", 12):
        return True
    cluster.start_nodes("s1")
    return require_value(cluster.wait_for_status(lambda status: True, 20, "s1"), "the node reports once s1 runs")["watermark"] < watermark


run_script(main)
