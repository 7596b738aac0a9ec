#!/usr/bin/env python3
"""G1, W7: after a completed drain, a restart of the coordinator stops the node, although all three stores are running.

--no-trigger drains no store.
"""
from common import *


def main(is_triggered: bool) -> bool:
    cluster = Cluster(coordinator_count=1, worker_count=1)
    cluster.start_nodes()
    cluster.wait_until_synced()
    if is_triggered:
        cluster.run_checked("store", "drain", "s2", "--config", cluster.config_path)
        require_value(cluster.wait_for_status(lambda status: len(status["stores"]) == 2, 30), "s2 leaves")
    time.sleep(1)
    cluster.kill_nodes("c0")
    cluster.start_nodes("c0")
    status = cluster.wait_for_status(lambda status: True, 25, "s0")
    log_message(summarize_status(cluster.query_store("s0", "/v1/status")[1]))
    return not status


run_script(main)
