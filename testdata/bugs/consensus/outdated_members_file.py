#!/usr/bin/env python3
"""B7: after the loss of every coordinator's disk, a store that was replaced is taken for the node.

While c0 is stopped, s1 replaces s0, and store_names is not edited.
Every coordinator's disk is then lost, and s0 connects first. --no-trigger keeps c0 running.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(store_count=1, worker_count=1, close_interval="200ms")
    for name in cluster.coordinators:
        cluster.extra_flags[name] = ["--config", shutil.copy(cluster.config_path, cluster.config_path.with_name(f"{name}.toml"))]
    cluster.start()
    cluster.require_synced()
    time.sleep(4)  # Every coordinator is a voter by then.
    if HAS_TRIGGER:
        cluster.kill("c0")
        time.sleep(4)  # Another member has taken its vote by then.
    cluster.kill("s0")
    cluster.stores.append("s1")  # store_names stays as it is.
    cluster.start("s1")
    if cluster.run_admin("store", "add", "s1").returncode != 0:  # A refusal is right while no store can save the addition.
        cluster.start("s0")
        require(wait_until(lambda: cluster.run_admin("store", "add", "s1").returncode == 0, 30, 1), "s1 is added beside s0")
        advance_watermark(cluster, 1, "s1")
        cluster.kill("s0")
    require(wait_until(lambda: cluster.run_admin("store", "drain", "--discard-last-copies", "s0").returncode == 0, 20, 1), "s0 is drained")
    watermark = advance_watermark(cluster, 20, "s1")
    cluster.kill()
    cluster.wipe_disks(*cluster.coordinators)
    cluster.start(*cluster.coordinators, "s0")
    if check_watermark_fall(cluster, watermark, "s0", 12):
        return True
    cluster.start("s1")
    return require(cluster.wait_for_status(lambda status: True, 20, "s1"), "the node reports once s1 runs")["watermark"] < watermark


run_script(main)
