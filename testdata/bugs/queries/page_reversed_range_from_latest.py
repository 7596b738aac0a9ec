#!/usr/bin/env python3
"""The page saves a statement of one ledger for the reversed range from "latest" to ledger 500.

--no-trigger gives the latest ledger by its number. It needs chromium.
"""
from harness import *
from harness.browser import Browser


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(SMALL_CHAIN)).start()
    watermark = cluster.require_synced()["watermark"]
    account = next(transaction["source_account"] for sequence in range(400, 500)
                   for transaction in json.loads(cluster.send_query(f"/v1/ledgers/{sequence}/transactions")[1])["transactions"])
    browser = Browser()
    browser.open_url(f"http://127.0.0.1:{cluster.query_ports[0]}/#q={account}")
    browser.submit_search("Download CSV", **{"from": "latest" if HAS_TRIGGER else str(watermark), "to": "500"})

    def list_downloads() -> list[str]:
        return [path.name for path in browser.directory.glob("downloads/*.csv")]

    require_within(lambda: list_downloads() or browser.get_text("#downloads .failure"), "saved or refused", 20)
    log("saved files:", list_downloads(), "notice:", repr(browser.get_text("#downloads")))
    return bool(list_downloads())


run_script(check_bug)
