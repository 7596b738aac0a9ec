#!/usr/bin/env python3
"""B2, D7: a store on another node's directory serves that chain after a restart without a leader, although a leader has refused it.

--no-trigger leaves the coordinator running during the restart of the store.
"""
import collections

from common import *


def check_behavior() -> bool:
    chain = generate_chain(SMALL_CHAIN)
    fork = sync_fork_node(chain, SMALL_CHAIN, 3071)
    node = Cluster(chain)
    node.start()
    node.wait_until_synced()
    node.stop("s0")
    shutil.rmtree(node.directory / "s0")
    shutil.copytree(fork.directory / "s0", node.directory / "s0")
    ledgers = [first + 10 for first in node.list_segments("s0") if first > 255]
    node.start("s0")
    time.sleep(3)
    log(summarize_status(node.get_status("s1")))
    node.stop(*(("c0", "s0") if HAS_TRIGGER else ("s0",)))
    node.start("s0")
    time.sleep(3)
    results = collections.Counter(node.check_ledger("s0", ledger) for ledger in ledgers)
    log("GET /v1/ledgers/N at s0:", dict(results))
    return results["wrong"] > 0


run_script(check_behavior)
