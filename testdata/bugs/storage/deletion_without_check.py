#!/usr/bin/env python3
"""Known bug a-l 8: a surplus copy is deleted without a check of the copy that stays, so the last good copy is lost.

Two stores, two replicas, no mirror after the sync. Every segment of s1 has one flipped bit that no read has met yet.
Trigger: `settings set replicas=1`. Control: `verify` first, which finds and repairs the damage.
"""
import collections
from harness import *


def check():
    node = StorageCluster(write_chain(MEDIUM_CHAIN), store_count=2)
    node.start()
    node.require_synced()
    node.kill("mirror")
    for path in node.list_segments("s1").values():
        flip_bit(path)
    if not HAS_TRIGGER:
        require(wait_until(lambda: node.run_verify("s0").returncode == 0, 20, 1), "verify did not repair s1")
    require(node.run_admin("settings", "set", "replicas=1").returncode == 0, "settings set failed")
    time.sleep(3)
    is_intact = wait_until(lambda: node.run_verify("s0").returncode == 0, 30, 2)
    log(dict(collections.Counter(node.check_ledger("s0", ledger) for ledger in range(32, 4096, 64))), describe_status(node.get_status()))
    return not is_intact


run_script(check)
