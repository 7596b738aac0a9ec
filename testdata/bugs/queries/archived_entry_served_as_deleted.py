#!/usr/bin/env python3
"""A lake creates and removes an archived entry within one ledger. The restorable balance is then served as absent.

Expected: the lake is refused, or the entry is served as archived. With --no-trigger the lake is honest.
"""
from harness import *


def find_violations() -> list[str]:
    directory, manifest = extract_fixture("archived")
    lake = directory / ("edited-lake" if HAS_TRIGGER else "lake")
    node = start_final_node("--mirror", directory / "archive", "--meta-source", lake, "--trusted-hash", manifest["trusted_hash"])
    if node.status["state"] == "halted":
        require(HAS_TRIGGER and node.status["watermark"] < 100, f"unexpected halt: {node.status['halt']}")
        return []
    entries = call_rpc(node.url + "/rpc", "getLedgerEntries", {"keys": [manifest["key"]]})["result"]["entries"]
    if [entry["liveUntilLedgerSeq"] for entry in entries] == [0]:
        return []
    return [f"getLedgerEntries: expected one archived entry, actual {entries}; provenance {node.status['provenance'][-1]}"]


run_script(find_violations)
