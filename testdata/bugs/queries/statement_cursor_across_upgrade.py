#!/usr/bin/env python3
"""A statement's cursor from release 3652da2 repeats one row and skips another after the upgrade, with status 200.

LEDGERSYNC_PROTOCOL_3_BINARY is the binary of that release. With --no-trigger, BINARY also serves the first page.
"""
from collections import Counter

from harness import *

EARLIER_BINARY = os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY")


def count_rows(rows):
    return Counter((row["transaction_hash"], row["type"], row["asset"], row["amount"]) for row in rows)


def check():
    require(EARLIER_BINARY, "LEDGERSYNC_PROTOCOL_3_BINARY is not set")
    flags = get_source_flags(generate_chain(ledger_count=1023, mix="public", upgrades=[[0, 9]], load=[[0, 3]]))
    node = Node("node", *flags, binary=EARLIER_BINARY if HAS_TRIGGER else BINARY)
    node.require_synced()
    transactions = b"".join(send_request(f"{node.url}/v1/ledgers/{ledger}/transactions")[1] for ledger in range(900, 905))
    accounts = list(dict.fromkeys(re.findall(r"G[A-Z2-7]{55}", transactions.decode())))[:5]
    first_pages = []
    for account in accounts:
        url = f"{node.url}/v1/accounts/{account}/statement?from=850&to=950"
        for limit in range(1, 120):
            page = get_json(f"{url}&limit={limit}")
            if page.get("next_cursor"):
                first_pages.append((url, page))
    require(first_pages, "no statement has a second page")
    node.stop()
    node.start(*flags)
    node.require_synced()
    wrong_count = 0
    for url, page in first_pages:
        status_code, body = send_request(f"{url}&limit=10000&cursor={page['next_cursor']}")
        if status_code == 400:
            continue  # The client starts again.
        require(status_code == 200, f"the second page has status {status_code}")
        expected, actual = count_rows(get_json(url + "&limit=10000")["movements"]), count_rows(page["movements"] + json.loads(body)["movements"])
        if actual != expected:
            wrong_count += 1
            if wrong_count == 1:
                log(f"cursor {page['next_cursor']}: repeated {list(actual - expected)}, missing {list(expected - actual)}")
    log(f"{wrong_count} of {len(first_pages)} statements of two pages are wrong")
    return wrong_count > 0


run_script(check)
