#!/usr/bin/env python3
"""A store whose directory is from another chain with the same passphrase joins, serves that chain, and displaces good copies.

The old chain is a fork of the new one, as after a reset of a test network or a corrected trusted hash.
Trigger: store s0 of the new node is restarted on the directory that s0 of the old node left. Control: on a copy of its own directory.
"""
import collections
from harness import *


def check():
    chain = write_chain(MEDIUM_CHAIN)
    old = sync_fork_node(chain, MEDIUM_CHAIN, 3071)
    node = StorageCluster(chain)
    node.start()
    log("new node:", describe_status(node.require_synced()))
    good_names = {path.name for name in node.stores for path in node.list_segments(name).values()}

    def count_good_copies():
        counts = collections.Counter(path.name for name in node.stores for path in node.list_segments(name).values())
        return dict(collections.Counter(counts[name] for name in good_names))

    node.kill("mirror", "s0")
    shutil.move(node.directory / "s0", node.directory / "s0.own")
    shutil.copytree(old.directory / "s0" if HAS_TRIGGER else node.directory / "s0.own", node.directory / "s0")
    node.start("s0")
    time.sleep(8)
    if not node.is_running("s0"):
        log("s0 was refused:", (node.directory / "s0.log").read_text()[-300:])
        return False
    log("after the restart of s0:", describe_status(node.get_status()))
    log("segments by their number of good copies:", count_good_copies())
    wrong_count = 0
    for name in node.stores:
        results = collections.Counter(node.check_ledger(name, ledger) for ledger in range(32, 4096, 64))
        log(f"GET /v1/ledgers/N at {name}:", dict(results))
        wrong_count += results["wrong"]
    result = node.run_verify("s1")
    log("verify: exit", result.returncode, (result.stdout + result.stderr).strip().splitlines()[-1:])
    time.sleep(5)
    results = collections.Counter(node.check_ledger("s0", ledger) for ledger in range(33, 4096, 64))
    log("5 s after verify, at s0:", dict(results), "segments by their number of good copies:", count_good_copies())
    return wrong_count > 0


run_script(check)
