#!/usr/bin/env python3
"""K3 (B7): only a leader writes ledgersync.toml.members, so another coordinator takes a new store for the node.

Each coordinator has its own copy of the configuration, as on separate machines. Every catalog is lost, the former leader's
machine and the member are down, and a new store connects. --no-trigger gives the other coordinators the leader's file.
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
    cluster.wipe_disks(*cluster.coordinators)
    log("members files:", [path.name for path in cluster.config_path.parent.glob("*.members")])
    if not HAS_TRIGGER:
        shutil.copy(f"{config_paths[leader]}.members", f"{config_paths[survivor]}.members")
    cluster.start(survivor, flags=["--reform"])
    cluster.start("s1")
    return check_watermark_fall(cluster, watermark, "s1", 12)


run_script(main)
