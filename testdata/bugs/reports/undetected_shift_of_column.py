#!/usr/bin/env python3
"""`balances --column TITLE` reads the previous column of a row with an unquoted comma, if that row omits its last, empty field.

Expected: exit code 2, since the row has no payout account. With --no-trigger the name is quoted.
"""
from harness import *


def find_violations() -> list[str]:
    node = start_synced_node(*get_source_flags(write_chain(dict(ledgers=127, accounts=20))))
    accounts, path = list_created_accounts(node.port, range(2, 128)), create_directory() / "customers.csv"
    name = "Acme, Inc." if HAS_TRIGGER else '"Acme, Inc."'
    path.write_text(f"Name,Deposit account,Payout account\nJane Doe,{accounts[0]},{accounts[1]}\n{name},{accounts[2]}\n")
    result = run_binary("balances", "--accounts", path, "--column", "Payout account", "--node", node.url)
    return [] if result.returncode == 2 else [f"expected exit code 2, actual {result.returncode} and {result.stdout!r}"]


run_script(find_violations)
