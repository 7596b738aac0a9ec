#!/usr/bin/env python3
"""Full Horizon pages are 503 beside ledgers without a reachable copy, although all of their own ledgers have one.

Three stores have one replica, and one is killed. --no-trigger kills none.
"""
from harness import *


def check_bug() -> list[str]:
    cluster = Cluster("node", *get_source_flags(write_chain(PUBLIC_CHAIN)), "--replicas", 1, "--segment-ledgers", 128,
                      "--store-timeout", "1h", store_count=3).start()
    cluster.require_synced()
    time.sleep(3)
    lost_ranges = list_segment_ranges(cluster.directory / "store-2")
    account = find_busiest_account(cluster.get_port("store-0", "query"), range(1000, 1040))
    expected_pages = {}
    for first, last in lost_ranges:
        for route in "transactions", "payments", f"accounts/{account}/operations":
            for order, ledger in ("asc", max(first - 25, 2)), ("desc", min(last + 25, 2047)):
                for limit in 2, 5, 10, 20:
                    url = f"{cluster.url}/horizon/{route}?order={order}&cursor={(ledger << 32) + 1}&limit={limit}"
                    page = require_json(url)
                    ledgers = [ledger] + [int(record["paging_token"]) >> 32 for record in page["_embedded"]["records"]]
                    if len(ledgers) > limit and all(max(ledgers) < low or min(ledgers) > high for low, high in lost_ranges):
                        expected_pages[url] = page
    require(expected_pages, "some full pages need no ledger of store-2")
    if HAS_TRIGGER:
        cluster.kill("store-2")
    time.sleep(6)
    refusals = [f"{url[-70:]}: {reply[0]} {reply[1][-200:]}" for url in expected_pages if (reply := send_request(url))[0] != 200]
    log(f"{len(refusals)} of {len(expected_pages)} pages are refused")
    return refusals[:3]


run_script(check_bug)
