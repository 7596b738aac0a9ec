#!/usr/bin/env python3
"""The movements of a transaction in account history lack the adjustment rows of the statement.

At protocol 4, a path payment of 100 XLM to its own source destroys that amount, as in public ledger 9722383.
Expected: history with movements=true has the statement's rows, which add up to the closing balance.
With --no-trigger: the same payment to another account.
"""
from decimal import Decimal

from harness import *


def find_violations():
    directory, manifest = extract_fixture("stale-source")
    node = start_final_node("--mirror", directory / "archive", "--trusted-hash", manifest["trusted_hash"])
    account = manifest["self_payer" if HAS_TRIGGER else "payer"]
    rows = require_json(node.url + f"/v1/accounts/{account}/statement")["movements"]
    transactions = require_json(node.url + f"/v1/accounts/{account}/transactions?movements=true")["transactions"]
    expected = [(row["type"], row["amount"]) for row in rows if row["amount"] is not None]
    actual = [(row["type"], row["amount"]) for transaction in transactions for row in transaction["movements"]]
    require(any(row_type == "path_payment_strict_receive" for row_type, _ in expected), "the statement has no path payment")
    if actual == expected:
        return []
    return [f"history movements add up to {sum(Decimal(amount) for _, amount in actual)}, expected {rows[-1]['balance']}: expected {expected}, actual {actual}"]


run_script(find_violations)
