#!/usr/bin/env python3
"""W3: stitched ledgers need one store with the segment and no coordinator, but a store that was away when they were stitched refuses them.

A missing file halts the sync at 1023 while later segments are uploaded. Its repair lets the watermark pass them.
Trigger: s0 is stopped before the repair. Control: after it. Then the coordinator and s1 stop, and s0 starts.
"""
import collections
from harness import *


def check() -> bool:
    chain = write_chain({**MEDIUM_CHAIN, "ledgers": 8191})
    hidden = chain / "archive" / get_checkpoint_path("transactions", 1024)
    hidden.rename(chain / "hidden")
    node = StorageCluster(chain)
    node.start()
    require(wait_until(lambda: sum(first > 2048 for name in node.stores for first in node.list_segments(name)) >= 46, 60), "later segments were not uploaded")
    time.sleep(1)
    if HAS_TRIGGER:
        node.kill("s0")
    (chain / "hidden").rename(hidden)
    require(node.wait_for_status(lambda status: status["watermark"] == 8191, 60), "the watermark did not reach 8191")
    time.sleep(1)
    node.kill("c0", "s0", "s1")
    ledgers = require(sorted(first + 9 for first in node.list_segments("s0").keys() - node.list_segments("s2").keys() if first > 2048)[:3], "s2 has every segment of s0")
    node.start("s0")
    time.sleep(5)
    results = collections.Counter(node.check_ledger("s2", ledger) for ledger in ledgers)
    log(f"ledgers {ledgers} at s2:", dict(results), send_request(node.get_url("s2", "query") + f"/v1/ledgers/{ledgers[0]}", timeout_seconds=12)[1][:300])
    return results["correct"] < len(ledgers)


run_script(check)
