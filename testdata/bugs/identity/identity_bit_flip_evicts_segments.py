#!/usr/bin/env python3
"""One flipped bit in a store's identity.json makes it move all its own intact segments to foreign/.

The store starts before the coordinator. It is stopped, identity.json is deleted, and the node starts without workers.
Expected: the segments stay in segments/, and the node serves every ledger again. --no-trigger flips no bit.
"""
from harness import *


def check_segments() -> tuple[bool, str]:
    cluster = StorageCluster(generate_chain(), store_count=1, replica_count=1)
    cluster.start()
    cluster.require_synced()
    cluster.stop()
    segment_count, path = len(cluster.list_segments("s0")), cluster.directory / "s0/identity.json"
    if HAS_TRIGGER:
        content = bytearray(path.read_bytes())
        content[content.index(b"Network")] ^= 1
        path.write_bytes(content)
    cluster.start("s0")
    wait_until(lambda: not cluster.list_segments("s0"), 15)
    cluster.stop()
    path.unlink()
    cluster.start("c0", "s0")
    has_recovered = cluster.wait_until_synced(15)
    foreign_count = len(list((cluster.directory / "s0/foreign").glob("*.segment")))
    status_code, _ = cluster.query_store("s0", "/v1/ledgers/100")
    return (has_recovered and foreign_count == 0 and status_code == 200,
            f"{foreign_count} of {segment_count} intact segments are in foreign/, and GET /v1/ledgers/100 gives {status_code}")


run_case(check_segments)
