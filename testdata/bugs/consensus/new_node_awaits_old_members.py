#!/usr/bin/env python3
"""A new node that reuses the configuration file of a deleted node waits indefinitely for that node's stores.

Every data directory is deleted, and the stores have new names, as on new machines.
--no-trigger also deletes ledgersync.toml.members.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, worker_count=1)
    cluster.start()
    cluster.require_synced()
    cluster.kill()
    cluster.wipe_disks(*cluster.list_nodes())
    if not HAS_TRIGGER:
        Path(f"{cluster.config_path}.members").unlink(missing_ok=True)
    cluster.stores = ["s3", "s4", "s5"]
    cluster.start()
    if cluster.wait_for_status(lambda status: True, 20, "s3"):
        return False
    log(cluster.query_store("s3", "/v1/status"))
    return True


run_script(main)
