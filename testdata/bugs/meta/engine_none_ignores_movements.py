#!/usr/bin/env python3
"""With --engine none, `movements=true` and `?account=` get 200 without movements, as if the transactions had moved nothing.

Expected: 400 invalid_argument, as for a statement. With --no-trigger: --engine replay.
"""
from harness import *


def check():
    chain = generate_chain(ledger_count=127)
    node = Node("node", *get_source_flags(chain), "--engine", "none" if HAS_TRIGGER else "replay")
    node.require_synced()
    transaction = next(item for ledger in range(100, 128) for item in get_json(f"{node.url}/v1/ledgers/{ledger}/transactions")["transactions"] if item["successful"])
    account, is_ignored = transaction["source_account"], False
    for path in (f"/v1/transactions/{transaction['hash']}?account={account}", f"/v1/accounts/{account}/transactions?movements=true&from={transaction['ledger']}&limit=1"):
        status_code, body = send_request(node.url + path)
        reply = json.loads(body)
        movements = reply.get("transactions", [reply])[0].get("movements")
        log(f"{path}: status {status_code}, movements {movements if not movements else len(movements)}")
        is_ignored |= status_code == 200 and not movements
    return is_ignored


run_script(check)
