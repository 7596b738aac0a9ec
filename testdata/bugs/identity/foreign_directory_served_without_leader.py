#!/usr/bin/env python3
"""B2, D7: a store on another node's directory serves that chain after a restart without a leader, although a leader has refused it.

--no-trigger leaves the coordinator running during the restart of the store.
"""
import collections

from harness import *


def check_behavior() -> bool:
    chain = write_chain(MEDIUM_CHAIN)
    fork = sync_fork_node(chain, MEDIUM_CHAIN, 3071)
    node = StorageCluster(chain)
    node.start()
    node.require_synced()
    node.kill("s0")
    shutil.rmtree(node.directory / "s0")
    shutil.copytree(fork.directory / "s0", node.directory / "s0")
    ledgers = [first + 10 for first in node.list_segments("s0") if first > 255]
    node.start("s0")
    time.sleep(3)
    log(describe_status(node.get_status("s1")))
    node.kill(*(("c0", "s0") if HAS_TRIGGER else ("s0",)))
    node.start("s0")
    time.sleep(3)
    results = collections.Counter(node.check_ledger("s0", ledger) for ledger in ledgers)
    log("GET /v1/ledgers/N at s0:", dict(results))
    return results["wrong"] > 0


run_script(check_behavior)
