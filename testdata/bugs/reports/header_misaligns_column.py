#!/usr/bin/env python3
"""`balances --column` reads another column, or refuses a valid file, if row names have no title or a title starts with #.

Expected: the accounts of the selected column, or exit code 2 for an ambiguous file. With --no-trigger each header starts with ordinary titles.
"""
import csv
import io

from harness import *

# Each case has the header's start, that of the control, the remaining content, --column, and whether a refusal is correct.
# {0} and {1} are the expected accounts.
CASES = [
    ("", '"",', '"deposit","payout"\n"1","{2}","{0}"\n"2","{3}","{1}"\n', "payout", True),
    ("# of orders", "No. of orders", ",Name,Deposit,Payout\n3,Jane,{2},{0}\n5,Acme, Inc.,{3},{1}\n", "4", True),
    ("Name,# of orders", "Name,No. of orders", ",Deposit,Payout\nJane,3,{0},{2},\nBob,5,{1},{3},\n", "Deposit", True),  # RFC 4180 forbids the extra field.
    ("Name,# of orders", "Name,No. of orders", ",Deposit,Payout\nJane,3,{0},{2}\nBob,5,{1},{3}\n", "Deposit", False),
    ("#", "No.", ',"Name\n(last, first)",Deposit\n1,Jane,{0}\n2,Bob,{1}\n', "Deposit", False),
]


def find_violations() -> list[str]:
    node, violations = start_synced_node(*get_source_flags(write_chain(dict(ledgers=127, accounts=20)))), []
    accounts, path = list_created_accounts(node.port, range(2, 128)), create_directory() / "customers.csv"
    for prefix, control_prefix, template, column, is_ambiguous in CASES:
        template = (prefix if HAS_TRIGGER else control_prefix) + template
        path.write_text(template.format(*accounts))
        result = run_binary("balances", "--accounts", path, "--column", column, "--node", node.url)
        expected, actual = set(accounts[:2]), {row["account"] for row in csv.DictReader(io.StringIO(result.stdout))}
        is_refused = result.returncode == 2 and not result.stdout and path.name in result.stderr
        if not (is_ambiguous and is_refused) and (result.returncode != 0 or actual != expected):
            violations.append(f"{template!r}: expected the accounts {sorted(expected)}, actual {sorted(actual)} with exit code {result.returncode} and standard error {result.stderr!r}")
    return violations


run_script(find_violations)
