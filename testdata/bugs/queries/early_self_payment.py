#!/usr/bin/env python3
"""Q12: a payment of an issued asset to its own source before protocol 3 gives a balance that the account never had, and the asset filter omits its rows.

--no-trigger selects the ledgers of such a payment at protocol 3.
"""
from harness import *


def find_violations():
    manifest, source_flags = extract_payments_fixture()
    node, violations = start_synced_node(*source_flags), []
    path = f"/v1/accounts/{manifest['exchange']}/statement?" + ("from=6&to=9" if HAS_TRIGGER else "from=11&to=19")
    expected = [row for row in require_json(node.url + path)["movements"] if row["asset"] == manifest["asset"]]
    actual = require_json(node.url + f"{path}&asset={manifest['asset']}")["movements"]
    if actual != expected:
        violations.append(f"with the asset filter the statement has {len(actual)} rows, and without it {len(expected)} of that asset")
    return violations + [f"ledger {row['ledger']} has the balance {row['balance']}" for row in expected if row["balance"].startswith("-")]


run_script(find_violations)
