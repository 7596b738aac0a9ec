#!/usr/bin/env python3
"""An honest sync halts at the upgrade to protocol 24 if three repaired entries are restored in the same checkpoint.

Expected: watermark 511. With --no-trigger one repaired entry is restored.
"""
from harness import *


def check_upgrade() -> tuple[bool, str]:
    chain, hashes = extract_chain("restore-3" if HAS_TRIGGER else "restore-1")
    node = start_node("--mirror", chain / "archive", "--meta-source", chain / "lake", "--trusted-hash", hashes["511"])
    status = node.wait_while_running(lambda status: status["state"] in ("synced", "halted"), 55)
    assert status, describe_status(node.get_status())
    return status["watermark"] == 511, describe_status(status)


run_case(check_upgrade)
