#!/usr/bin/env python3
"""Segment files of another network, in segments/ of a member when it starts, are served and replace the node's own copies.

Two stores, one replica, no mirror after the sync.
Trigger: s1 is stopped, the segment files of a node of another network (other passphrase) are copied into its segments/, and it is started.
Control: the same files are copied while s1 runs, when it checks and ignores them.
"""
import collections
from harness import *


def check():
    other = StorageCluster(write_chain({**MEDIUM_CHAIN, "seed": 14}), store_count=1, replica_count=1)
    other.start()
    other.require_synced()
    other.kill()
    other.kill("mirror")
    node = StorageCluster(write_chain(MEDIUM_CHAIN), store_count=2, replica_count=1)
    node.start()
    log(describe_status(node.require_synced()))
    good_names = {path.name for name in node.stores for path in node.list_segments(name).values()}
    node.kill("mirror")
    if HAS_TRIGGER:
        node.stop("s1")
    for path in other.list_segments("s0").values():
        shutil.copy(path, node.directory / "s1/segments")
    if HAS_TRIGGER:
        node.start("s1")
    time.sleep(6 if HAS_TRIGGER else 25)
    log(describe_status(node.get_status()))
    wrong_count = 0
    for name in filter(node.is_running, node.stores):
        results = collections.Counter(node.check_ledger(name, ledger) for ledger in range(32, 4096, 64))
        log(f"GET /v1/ledgers/N at {name}:", dict(results))
        wrong_count += results["wrong"]
    lost_names = good_names - {path.name for path in node.directory.rglob("*.segment")}
    log(f"{len(lost_names)} of {len(good_names)} stitched segments are in no directory of any store:", sorted(name[:21] for name in lost_names))
    return bool(wrong_count or lost_names)


run_script(check)
