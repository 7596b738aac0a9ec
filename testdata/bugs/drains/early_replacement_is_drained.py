#!/usr/bin/env python3
"""G1: an empty store that starts while the drained store of its name still runs never joins, also after that one has stopped
and the name is added again.

With --no-trigger the drained store stops first, and the empty one joins.
"""
from harness import *


def check() -> bool:
    cluster = Cluster("cluster", *get_source_flags(generate_chain()), store_count=3).start()
    cluster.require_synced()
    run_checked("store", "drain", "--config", cluster.config_path, "store-2")
    require(cluster.wait_for_status(lambda status: len(status["stores"]) == 2), "store-2 is still listed")
    cluster.extra_flags["store-new"] = ["--name", "store-2"]
    if not HAS_TRIGGER:
        cluster.stop("store-2")
    time.sleep(2)
    cluster.start("store-new")
    time.sleep(5)
    cluster.stop("store-2")
    run_checked("store", "add", "--config", cluster.config_path, "store-2")
    has_joined = cluster.wait_for_status(lambda status: sum(store["connected"] for store in status["stores"]) == 3, 20)
    log(describe_status(cluster.get_status()), get_last_lines(cluster.processes["store-new"].log_path.read_text(), 1))
    return not has_joined


run_script(check)
