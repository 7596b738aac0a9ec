#!/usr/bin/env python3
"""Q3: several routes under /v1/ ignore unknown parameters.

--no-trigger sends unknown parameters to routes that refuse them.
"""
from harness import *


def find_violations():
    manifest, source_flags = extract_payments_fixture()
    node, account, transaction_hash = start_synced_node(*source_flags), manifest["exchange"], manifest["submitted_once"][0]["hash"]
    paths = [f"/v1/accounts/{account}?ledgr=100", "/v1/ledgers/100/transactions?order=desc"]
    if HAS_TRIGGER:
        paths = ["/v1/audit?ledger=100", "/v1/status?ledger=100", f"/v1/transactions/{transaction_hash}?acount={account}",
                 f"/v1/transactions/{transaction_hash}?ledger=100", "/v1/ledgers/100?at=2019-01-01", "/v1/meta?from=2&to=3&order=desc"]
    return [f"GET {path}: status {status}, expected 400" for path in paths if (status := send_request(node.url + path, timeout_seconds=30)[0]) != 400]


run_script(find_violations)
