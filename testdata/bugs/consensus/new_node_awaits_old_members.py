#!/usr/bin/env python3
"""A new node that reuses the configuration file of a deleted node waits indefinitely for that node's stores.

Every data directory is deleted, and the stores have new names, as on new machines, which the operator writes into store_names.
--no-trigger keeps the names.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, worker_count=1)
    cluster.start()
    cluster.require_synced()
    cluster.kill()
    cluster.wipe_disks(*cluster.list_nodes())
    if HAS_TRIGGER:
        cluster.stores = ["s3", "s4", "s5"]
        names_line = f"store_names = {json.dumps(cluster.stores)}"
        cluster.config_path.write_text(re.sub(r"(?m)^store_names = .*", names_line, cluster.config_path.read_text()))
    cluster.start()
    if cluster.wait_for_status(lambda status: True, 20, cluster.stores[0]):
        return False
    log(cluster.query_store(cluster.stores[0], "/v1/status"))
    return True


run_script(main)
