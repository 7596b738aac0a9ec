#!/usr/bin/env python3
"""A restarted node ignores a wrong --trusted-hash below its 64 highest ones, as beside a file with the hash of each checkpoint.

Expected: sync exits, as it does for a new node. With --no-trigger the wrong hash is among the 64 highest.
"""
from harness import *


def check_added_hash() -> bool:
    chain, ledger, trusted_hash = generate_chain(ledger_count=4607), 200 if HAS_TRIGGER else 4000, "ab" * 32
    node = Node("node", *get_source_flags(chain))
    node.require_synced()
    node.stop()
    node.start(*get_source_flags(chain), "--trusted-hash", f"{ledger}:{trusted_hash}")
    if wait_until(lambda: node.process.poll() is not None, 10):
        require("another chain" in node.read_log(), f"sync has exited for another reason: {get_last_lines(node.read_log(), 1)}")
        return False
    status = node.require_synced()
    exit_code, report = run_command("audit", "--node", node.url)
    log(f"{describe_status(status)}; audit exits {exit_code} and lists the wrong hash of ledger {ledger}: {trusted_hash in report}")
    return True


run_script(check_added_hash)
