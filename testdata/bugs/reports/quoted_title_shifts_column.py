#!/usr/bin/env python3
"""`balances --column TITLE` reads another column if the header starts with # and an earlier title has a quoted delimiter.

Expected: the balances of the column with that title. With --no-trigger the first title is "No." instead of "#".
"""
import csv
import io

from harness import *


def find_violations() -> list[str]:
    node = start_synced_node(*get_source_flags(write_chain(dict(ledgers=127, accounts=20))))
    accounts, path = list_created_accounts(node.port, range(2, 128)), create_directory() / "customers.csv"
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([["#" if HAS_TRIGGER else "No.", "Name (last, first)", "Deposit account", "Payout account"],
                                    [1, "Doe, Jane", accounts[0], accounts[1]], [2, "Roe, Richard", accounts[2], accounts[3]]])
    result = run_binary("balances", "--accounts", path, "--column", "Deposit account", "--node", node.url)
    expected, actual = {accounts[0], accounts[2]}, {row["account"] for row in csv.DictReader(io.StringIO(result.stdout))}
    if result.returncode != 0 or actual != expected:
        return [f"expected the accounts {sorted(expected)}, actual {sorted(actual)} with exit code {result.returncode} and standard error {result.stderr!r}"]
    return []


run_script(find_violations)
