#!/usr/bin/env python3
"""Account history omits a transaction that has rows in the account's statement.

In ledger 20, a path payment from USD through XLM to EUR crosses two offers of the issuer of both assets,
which pays 500 XLM in one trade and receives 500 XLM in the other.
Expected: history lists every transaction of the statement. With --no-trigger: ledger 21, which crosses one offer.
"""
from harness import *


def find_violations():
    directory, manifest = extract_fixture("issuer-offers")
    node = start_final_node("--mirror", directory / "archive", "--trusted-hash", manifest["trusted_hash"])
    ledger = 20 if HAS_TRIGGER else 21
    path, ledger_range = f"/v1/accounts/{manifest['issuer']}", f"from={ledger}&to={ledger}"
    rows = [row for row in require_json(node.url + f"{path}/statement?{ledger_range}")["movements"] if row["transaction_hash"]]
    require(rows, f"the statement of ledger {ledger} has no movement")
    listed_hashes = {transaction["hash"] for transaction in require_json(node.url + f"{path}/transactions?{ledger_range}")["transactions"]}
    return [f"history omits transaction {row['transaction_hash']}, whose statement row is a {row['type']} of {row['amount']} {row['asset']}"
            for row in rows if row["transaction_hash"] not in listed_hashes]


run_script(find_violations)
