#!/usr/bin/env python3
"""The deposit guide credits each deposit twice if a token's loop has the address of an asset's contract.

Promise: docs/guides/deposits.md credits each deposit exactly once. "Each token needs its own loop, with its address in TOKEN_CONTRACT."
Trigger: the operator runs the plain loop, and a loop for the contract of XLM, which implements SEP-41 and has a C... address like any token.
Expected: no deposit in both loops, or a refusal. Actual: the statement resolves the address to the asset, and the second loop credits
every deposit of that asset again, including classic payments. With --no-trigger the second loop has a token that is no asset's contract.
"""
from clients_common import *


def find_violations() -> list[str]:
    chain = write_chain({**PUBLIC_CHAIN, "ledgers": 255, "accounts": 100, "contract_fraction": 0.6,
                         "upgrades": [[0, 19], [0.2, 20], [0.6, 23]], "load": [[0, 6], [1, 14]]})
    node = start_synced_node(*get_source_flags(chain), "--meta-source", write_lake(chain))
    account = next(record["to"] for record in reversed(list_horizon_payments(node.url))
                   if record["type"] == "payment" and record["asset_type"] == "native" and record["to"] != record["from"])

    def is_selected(contract: str) -> bool:
        rows = get_json(f"{node.url}/v1/accounts/{account}/statement?asset={contract}").get("movements")
        return bool(rows) and rows[0]["asset"] == ("XLM" if HAS_TRIGGER else contract)

    events = get_rpc_result(node.url, "getEvents", {"startLedger": 200, "pagination": {"limit": 5000}})["events"]
    contract = require(next(filter(is_selected, sorted({event["contractId"] for event in events})), None), "the chain has such a contract")
    plain_deposits = run_deposit_guide(node.url, account, 1)
    os.environ["TOKEN_CONTRACT"] = contract
    repeated = [deposit for deposit in run_deposit_guide(node.url, account, 1) if deposit in plain_deposits]
    return [f"{len(repeated)} of {len(plain_deposits)} deposits are credited by both loops, such as {repeated[0]}"] if repeated else []


run_script(find_violations)
