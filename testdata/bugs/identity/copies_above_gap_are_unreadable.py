#!/usr/bin/env python3
"""G1, W8: after the loss of the catalog, copies above an unrepaired segment count as replicas, but clients cannot read them.

Three stores and two replicas. Segment 256..511 is lost while no mirror runs, and s0 and then s1 are replaced by empty disks and refilled.
Trigger: the catalog is lost with the segment. Control: it is kept.
"""
import collections
from harness import *


def check() -> bool:
    node = StorageCluster(write_chain({**MEDIUM_CHAIN, "ledgers": 8191}))
    node.start()
    node.require_synced()
    node.kill()
    node.kill("mirror")
    for path in node.directory.glob("s*/segments/0000000256-*"):
        path.unlink()
    if HAS_TRIGGER:
        shutil.rmtree(node.directory / "c0")
    node.start()
    require(node.wait_for_status(lambda status: status["watermark"] == 8191, 30), "no status after the restart")
    ledgers = require([first + 9 for first in range(512, 8192, 256) if first not in node.list_segments("s2")][:3], "s2 has every segment")
    for name in ("s0", "s1"):
        node.kill(name)
        shutil.rmtree(node.directory / name)
        node.start(name)
        require(wait_until(lambda: sum(len(node.list_segments(store)) for store in node.stores) >= 62, 30), f"{name} was not refilled")
        require(node.wait_for_status(lambda status: not status["progress"]["segments_under_replicated"], 30), "replicas are missing")
    time.sleep(3)
    log(describe_status(node.get_status()))
    results = collections.Counter(node.check_ledger("s2", ledger) for ledger in ledgers)
    log(f"ledgers {ledgers}:", dict(results), send_request(node.get_url("s2", "query") + f"/v1/ledgers/{ledgers[0]}", timeout_seconds=12)[1][:200])
    return results["correct"] < len(ledgers)


run_script(check)
