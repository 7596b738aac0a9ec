#!/usr/bin/env python3
"""An honest lake with backfilled events halts the sync at a call in which an issuer mints once and transfers 19 times.

Expected: synced. With --no-trigger the lake has the original events.
"""
from harness import *


def find_violations() -> list[str]:
    directory, manifest = extract_fixture("issuer-payout")
    lake = directory / ("edited-lake" if HAS_TRIGGER else "lake")
    status = start_final_node("--mirror", directory / "archive", "--meta-source", lake, "--trusted-hash", manifest["trusted_hash"]).status
    return [] if status["state"] == "synced" else [f"expected synced, actual {status['state']} at ledger {status['watermark']}: {status['halt']['message']}"]


run_script(find_violations)
