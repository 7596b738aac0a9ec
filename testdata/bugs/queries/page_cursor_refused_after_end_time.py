#!/usr/bin/env python3
"""The page's Next link, and the shared URL of a later page, fail once the watermark passes the time in To.

The node follows a network. To is a time shortly after the watermark's, as today's date is during the day.
--no-trigger uses a time that the watermark does not reach. It needs chromium.
"""
import datetime

from harness import *
from harness.browser import Browser


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(SMALL_CHAIN), close_interval="200ms").start()
    cluster.require_synced()
    transactions = [transaction for sequence in range(960, 1020) for transaction in json.loads(cluster.send_query(f"/v1/ledgers/{sequence}/transactions")[1])["transactions"]]
    accounts = [transaction["source_account"] for transaction in transactions]
    browser = Browser()
    browser.open_url(f"http://127.0.0.1:{cluster.query_ports[0]}/#q={max(accounts, key=accounts.count)}")
    watermark = cluster.require_synced()["watermark"]
    close_time = datetime.datetime.fromisoformat(json.loads(cluster.send_query(f"/v1/ledgers/{watermark}")[1])["closed_at"])
    end_time = (close_time + datetime.timedelta(seconds=300)).strftime("%Y-%m-%dT%H:%M:%SZ")
    browser.submit_search("Find", to=end_time if HAS_TRIGGER else "2030-01-01")
    if not browser.open_next_page() or not (expected_rows := browser.get_rows()):
        raise RuntimeError(f"the statement has no second page: {browser.get_text('.results')[:200]}")
    url = browser.evaluate_script("location.href")
    require_within(lambda: cluster.send_query(f"/v1/ledgers?at={end_time}")[0] == 200, f"synced past {end_time}")
    browser.open_url(url)
    log(f"page 2 had {len(expected_rows)} rows, and now has {len(browser.get_rows())}.", browser.get_text(".results .failure"))
    return browser.get_rows() != expected_rows


run_script(check_bug)
