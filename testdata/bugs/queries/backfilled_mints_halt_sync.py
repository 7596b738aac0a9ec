#!/usr/bin/env python3
"""An honest data lake with backfilled asset events halts the sync at a contract call that mints 6 assets.

Ledger 100 (protocol 22) has one call that mints one amount of each asset. The lake has its events without the
administrator topic, as stellar-core writes them with BACKFILL_STELLAR_ASSET_EVENTS.
Expected: the node syncs to ledger 127, with and without #trusted=true.
With --no-trigger: the same chain from a lake with the original events, and a backfilled call that mints 5 assets.
"""
from harness import *

LAST_LEDGER = 127
TRIGGER_CASES = [("mint-6-assets", "backfilled-lake"), ("mint-6-assets", "backfilled-lake#trusted=true")]
CONTROL_CASES = [("mint-6-assets", "lake"), ("mint-5-assets", "backfilled-lake")]


def find_violations():
    violations = []
    for chain_name, lake_name in TRIGGER_CASES if HAS_TRIGGER else CONTROL_CASES:
        directory, manifest = extract_fixture(chain_name)
        node = start_final_node("--mirror", directory / "archive", "--trusted-hash", manifest["trusted_hash"], "--meta-source", f"file://{directory}/{lake_name}")
        if node.status["state"] == "halted":
            message = node.status["halt"]["message"]
            require("return value and events" in message, f"the halt has another cause: {message}")
            violations.append(f"{lake_name}: expected watermark {LAST_LEDGER}, actual halt at {node.status['watermark']}: {message}")
        else:
            require(node.status["watermark"] == LAST_LEDGER, f"watermark is {node.status['watermark']}, expected {LAST_LEDGER}")
            balances = [row["balance"] for row in require_json(node.url + f"/v1/accounts/{manifest['holder']}")["balances"][1:]]
            require(set(balances) == {"5.0000000"}, f"minted balances are {balances}, expected 5.0000000 each")
        node.stop()
    return violations


run_script(find_violations)
