#!/usr/bin/env python3
"""A drain exits 0 and completes, but the next cold start waits for the drained store, which store_names still lists.

Expected: status within 15 s of a start with every member up. --no-trigger starts the drained store too.
"""
from harness import *


def check_status() -> tuple[bool, str]:
    cluster = StorageCluster(generate_chain(ledger_count=1023), store_count=4)
    cluster.start()
    cluster.require_synced()
    require(cluster.run_admin("store", "drain", "s3").returncode == 0, "the drain is accepted")
    require(cluster.wait_for_status(lambda status: all(store["name"] != "s3" for store in status["stores"])), "the drain ends")
    cluster.stop("s3", "w0", "s0", "s1", "s2", "c0")
    cluster.start("c0", "s0", "s1", "s2", "w0", *([] if HAS_TRIGGER else ["s3"]))
    status = cluster.wait_for_status(lambda status: True, 15)
    return status is not None, str(cluster.query_store("s0", "/v1/status"))[:200]


run_case(check_status)
