#!/usr/bin/env python3
"""docs/format.md: a store never deletes the segment files of another node or chain. It deletes short ones, and those above the watermark.

The files of a fork's node are moved into segments/ of a stopped store.
Trigger: the node is halted at 1023 and resumes afterwards, and the fork ends with a short segment.
Control: the node is synced to 4095, and the fork has only full segments.
"""
from harness import *


def check() -> bool:
    chain = write_chain(MEDIUM_CHAIN)
    other = sync_fork_node(chain, MEDIUM_CHAIN, 3007 if HAS_TRIGGER else 3071)
    files = {path.name: path for name in other.stores for path in other.list_segments(name).values()}
    hidden = [chain / "archive" / get_checkpoint_path("transactions", ledger) for ledger in range(1024, 4096, 64) if HAS_TRIGGER]
    for path in hidden:
        path.rename(chain / path.name)
    node = StorageCluster(chain, store_count=1, replica_count=1)
    node.start()
    require(node.wait_for_status(lambda status: status["watermark"] == (1023 if HAS_TRIGGER else 4095), 60), "the first sync did not end")
    node.stop("s0")
    for path in files.values():
        shutil.move(path, node.directory / "s0/segments")
    node.start("s0")
    time.sleep(3)
    for path in hidden:
        (chain / path.name).rename(path)
    log(describe_status(node.require_synced(60)))
    time.sleep(2)
    deleted = sorted(name[:21] for name in files.keys() - {path.name for path in node.directory.rglob("*.segment")})
    log(f"{len(deleted)} of {len(files)} files of the other chain are deleted:", deleted)
    return bool(deleted)


run_script(check)
