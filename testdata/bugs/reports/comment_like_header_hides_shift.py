#!/usr/bin/env python3
"""Q14: `balances --column` reads another column with exit code 0, although the shifted row is longer than the header and ends in data.

Expected: the payout accounts, or exit code 2. --no-trigger uses the title `No. of orders`, and gives the row names a title.
"""
import csv
import io

from harness import *

TITLE = "# of orders" if HAS_TRIGGER else "No. of orders"
ROWS = "3,Jane,{2},{0}\n5,Acme, Inc.,{3},{1}\n"
# Each case has the content and --column. {0} and {1} are the payout accounts.
CASES = [
    (f"Report\n{TITLE},Name,Deposit,Payout\n{ROWS}", "4"),
    (f"{TITLE},Name,Deposit,Payout\n# EU customers\n{ROWS}", "4"),
    (("" if HAS_TRIGGER else '"",') + '"deposit","payout"\n"1","{2}",NA\n"2","{3}",NA\n', "payout"),
]


def find_violations() -> list[str]:
    node, violations = start_synced_node(*get_source_flags(write_chain(dict(ledgers=127, accounts=20)))), []
    accounts, path = list_created_accounts(node.port, range(2, 128)), create_directory() / "customers.csv"
    for template, column in CASES:
        path.write_text(template.format(*accounts))
        result = run_binary("balances", "--accounts", path, "--column", column, "--node", node.url)
        actual = {row["account"] for row in csv.DictReader(io.StringIO(result.stdout))}
        if result.returncode != 2 and (result.returncode != 0 or actual != set(accounts[:2])):
            violations.append(f"{template!r}: expected exit code 2 or the payout accounts, actual exit code {result.returncode} and {sorted(actual)}")
    return violations


run_script(find_violations)
