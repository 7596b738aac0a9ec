#!/usr/bin/env python3
"""The stores keep serving a forged ledger from their caches if they refute its segment while no coordinator runs.

Promise: docs/security.md, stores prove a sync's segments afterwards, and a false one is replaced.
Trigger: as in forged_new_history_outlasts_scrub.py, but the coordinator is down until the stores have quarantined the segment.
Control: the coordinator keeps running.
Expected: once the segment is replayed, every store gives the true closed_at. Actual: they keep the forged one.
"""
import limits_common
from limits_common import *

LEDGER = 300


def check() -> tuple[bool, str]:
    chain = write_chain(SMALL_CHAIN)
    reference = StorageCluster(chain, store_count=1, replica_count=1)
    reference.start().require_synced()
    expected = reference.query_store("s0", f"/v1/ledgers/{LEDGER}")[1]["closed_at"]
    node = StorageCluster(chain, store_count=3, replica_count=2)
    node.start("c0", *node.stores)
    require(node.wait_for_status(lambda status: status["state"] == "syncing", 40), "the new node starts to sync")
    limits_common.HAS_TRIGGER = True  # The control has the forgery too.
    forged = forge_close_time(reference.list_segments("s0")[256], LEDGER)
    for name in node.stores:
        require(upload_segment(node, name, create_worker_tls_context(node), forged) == 200, f"{name} accepts the upload")
    node.start().require_synced()

    def list_close_times() -> list[object]:
        replies = [node.query_store(name, f"/v1/ledgers/{LEDGER}") for name in node.stores]
        return [reply["closed_at"] if status_code == 200 else status_code for status_code, reply in replies]

    require(expected not in list_close_times(), "the stores serve the forged ledger")
    if HAS_TRIGGER:
        node.kill("c0")
    require_within(lambda: any("is damaged" in node.read_log(name) for name in node.stores), "a store refutes the segment", 120)
    time.sleep(3)
    node.start().require_synced()
    is_right = wait_until(lambda: list_close_times() == [expected] * len(node.stores), 30, 1)
    return is_right, f"closed_at is {list_close_times()}, expected {expected}; verify exits {node.run_verify('s0').returncode}"


run_case(check)
