#!/usr/bin/env python3
"""New history that is forged with worker-secret stays until someone runs verify.

Promise: docs/security.md, stores prove a sync's segments afterwards, in the scrub.
Trigger: as in k47_forged_new_history_is_stitched.py, to each of three stores, whose caches then hold the ledger. Control: the segment is unchanged.
Expected: within two minutes of the sync, every store gives the true closed_at. Actual: they keep the forged one.
"""
from limits_common import *

LEDGER = 300
TIMEOUT_SECONDS = 120


def check() -> tuple[bool, str]:
    chain = write_chain(SMALL_CHAIN)
    reference = StorageCluster(chain, store_count=1, replica_count=1)
    reference.start().require_synced()
    expected = reference.query_store("s0", f"/v1/ledgers/{LEDGER}")[1]["closed_at"]
    node = StorageCluster(chain, store_count=3, replica_count=2)
    node.start("c0", *node.stores)
    require(node.wait_for_status(lambda status: status["state"] == "syncing", 40), "the new node starts to sync")
    forged = forge_close_time(reference.list_segments("s0")[256], LEDGER)
    for name in node.stores:
        require(upload_segment(node, name, create_worker_tls_context(node), forged) == 200, f"{name} accepts the upload")
    node.start().require_synced()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        replies = [node.query_store(name, f"/v1/ledgers/{LEDGER}") for name in node.stores]
        actual = [reply["closed_at"] if status_code == 200 else status_code for status_code, reply in replies]
        is_right = actual == [expected] * len(node.stores)
        if is_right or time.monotonic() > deadline:
            return is_right, f"closed_at is {actual}, expected {expected}"
        time.sleep(1)


run_case(check)
