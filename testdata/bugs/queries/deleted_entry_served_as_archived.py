#!/usr/bin/env python3
"""At protocols 20 to 22 a lake can list the deletion of a persistent entry as an eviction. The deleted entry is then served as archived.

Expected: the lake is refused, or getLedgerEntries has no entry. With --no-trigger the lake is honest.
"""
from harness import *


def check_entry() -> tuple[bool, str]:
    chain, hashes = extract_chain("deletion")
    node = start_node("--mirror", chain / "archive", "--meta-source", chain / ("forged-lake" if HAS_TRIGGER else "lake"), "--trusted-hash", hashes["127"])
    status = node.wait_while_running(lambda status: status["state"] in ("synced", "halted"), 45)
    assert status, describe_status(node.get_status())
    if status["state"] == "halted":
        assert HAS_TRIGGER and status["watermark"] < 100, describe_status(status)
        return True, describe_status(status)
    key = json.loads((chain / "manifest.json").read_text())["key"]
    entries = call_rpc(node.url + "/rpc", "getLedgerEntries", {"keys": [key]})["result"]["entries"]
    return not entries, f"provenance {status['provenance'][-1]}, expected no entry, actual {entries}"


run_case(check_entry)
