#!/usr/bin/env python3
"""A restored record that predates the setting `network` ends its recovery at the trusted hash, although the configuration has the endpoint.

Promise: the watermark never moves backward if a source of trust remembers how far the node got.
Trigger: a node syncs to its trusted hashes, and its directories are copied. The operator adds the network to the configuration, and runs
`settings apply`. The node follows the tip. The copies are restored, and the configuration keeps the network.
--no-trigger makes the copies after `settings apply`.
Expected: no watermark below the reported one.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=3, worker_count=1, close_interval="100ms", has_network=False)
    members = cluster.coordinators + cluster.stores

    def copy_disks() -> None:
        cluster.kill()
        cluster.save_disks(*members)
        cluster.start().require_synced()

    cluster.start().require_synced()
    if HAS_TRIGGER:
        copy_disks()
    cluster.config_path.write_text(f'network = ["{cluster.get_url("network")}"]\n' + cluster.config_path.read_text())
    require(cluster.run_admin("settings", "apply").returncode == 0, "the network is applied")
    if not HAS_TRIGGER:
        copy_disks()
    watermark = advance_watermark(cluster, 40)
    cluster.kill()
    cluster.restore_disks(*members)
    cluster.start()
    return check_watermark_fall(cluster, watermark, "s0", 30)


run_script(main)
