#!/usr/bin/env python3
"""A statement shows a negative balance after a PathPaymentStrictReceive to the sender's own account.

An account with 30 XLM converts 1,000 XLM to 1,100 XLM through three offers. stellar-core credits the destination
before it debits the source, so the payment succeeds, and the balance is never below 29.99999 XLM.
Expected: no row has a negative balance. With --no-trigger: the same payment by an account with 3,000 XLM.
"""
import csv
from decimal import Decimal

from harness import *


def find_violations():
    directory, manifest = extract_fixture("circular-payment")
    node = start_final_node("--mirror", directory / "archive", "--trusted-hash", manifest["trusted_hash"])
    require(node.status["state"] == "synced", f"state is {node.status['state']}, expected synced")
    account = manifest["unfunded" if HAS_TRIGGER else "funded"]
    statements = {
        "JSON": require_json(node.url + f"/v1/accounts/{account}/statement")["movements"],
        "CSV": list(csv.DictReader(run_binary("statement", account, "--node", node.url, check=True).stdout.splitlines())),
    }
    violations = []
    for format_name, rows in statements.items():
        require(any(row["type"] == "path_payment_strict_receive" for row in rows), f"the {format_name} statement has no path payment")
        violations += [f"{format_name}: ledger {row['ledger']}, {row['type']} of {row['amount']} {row['asset']}: balance is {row['balance']}, expected at least 0"
                       for row in rows if Decimal(row["balance"]) < 0]
    return violations


run_script(find_violations)
