#!/usr/bin/env python3
"""B7: only a leader knew the members, so another coordinator took a new store for the node.

Each coordinator has its own copy of the configuration, as on separate machines. Every coordinator's disk is lost, the former leader's
machine and the member are down, and a new store connects. --no-trigger keeps the disks.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(store_count=1, worker_count=1)
    config_paths = {name: cluster.config_path.with_name(f"{name}.toml") for name in cluster.coordinators}
    for name, path in config_paths.items():
        shutil.copy(cluster.config_path, path)
        cluster.extra_flags[name] = ["--config", path]
    cluster.start()
    watermark = cluster.require_synced()["watermark"]
    time.sleep(4)  # every coordinator is a voter by then
    leader = cluster.get_leader()
    survivor = next(name for name in cluster.coordinators if name != leader)
    cluster.kill()
    if HAS_TRIGGER:
        cluster.wipe_disks(*cluster.coordinators)
    cluster.start(survivor)
    cluster.start("s1")
    return check_watermark_fall(cluster, watermark, "s1", 12) or check_recovery(cluster, watermark, "s0")


run_script(main)
