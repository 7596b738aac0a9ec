#!/usr/bin/env python3
"""A sync whose only trusted hash is below ledger 63 stays at watermark 0, without an error or a halt.

With --no-trigger the hash is that of ledger 70. --replay selects that engine instead of none.
"""
from harness import *


def check() -> bool:
    chain, ledger = generate_chain(ledger_count=255), 40 if HAS_TRIGGER else 70
    node = Node("node", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, ledger), "--engine", "replay" if "--replay" in sys.argv else "none", "--transient-timeout", "3s")
    wait_until(lambda: node.process.poll() is not None or node.get_status().get("state") in ("synced", "halted"), 35)
    status = node.get_status()
    log(f"exit code {node.process.poll()},", describe_status(status), get_last_lines(node.read_log()))
    require(status or node.process.poll() == 2 and "add a --trusted-hash" in node.read_log(), "sync has neither a status nor refused the trusted hash")
    return status.get("state") == "syncing" and not status["errors"]


run_script(check)
