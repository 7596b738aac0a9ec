#!/usr/bin/env python3
"""G1, W7: after a completed drain, a restart of the coordinator stops the node, although all three stores are running.

--no-trigger drains no store.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, worker_count=1)
    cluster.start()
    cluster.require_synced()
    if HAS_TRIGGER:
        run_binary("store", "drain", "s2", "--config", cluster.config_path, check=True)
        require(cluster.wait_for_status(lambda status: len(status["stores"]) == 2, 30), "s2 leaves")
    time.sleep(1)
    cluster.kill("c0")
    cluster.start("c0")
    status = cluster.wait_for_status(lambda status: True, 25, "s0")
    log(describe_status(cluster.query_store("s0", "/v1/status")[1]))
    return not status


run_script(main)
