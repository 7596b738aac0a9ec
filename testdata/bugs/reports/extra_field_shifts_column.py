#!/usr/bin/env python3
"""`balances --column TITLE` reads the previous column of a row that has more fields than the header, as with an unquoted comma in a name.

Expected: exit code 2, or the balances of the column with that title. With --no-trigger the name is quoted.
"""
import csv
import io

from harness import *


def find_violations() -> list[str]:
    node = start_synced_node(*get_source_flags(write_chain(dict(ledgers=127, accounts=20))))
    accounts, path = list_created_accounts(node.port, range(2, 128)), create_directory() / "customers.csv"
    name = "Acme, Inc." if HAS_TRIGGER else '"Acme, Inc."'
    path.write_text(f"Name,Deposit account,Payout account\nJane Doe,{accounts[0]},{accounts[1]}\n{name},{accounts[2]},{accounts[3]}\n")
    result = run_binary("balances", "--accounts", path, "--column", "Payout account", "--node", node.url)
    expected, actual = {accounts[1], accounts[3]}, {row["account"] for row in csv.DictReader(io.StringIO(result.stdout))}
    if result.returncode != 2 and (result.returncode != 0 or actual != expected):
        return [f"expected the accounts {sorted(expected)}, actual {sorted(actual)} with exit code {result.returncode} and standard error {result.stderr!r}"]
    return []


run_script(find_violations)
