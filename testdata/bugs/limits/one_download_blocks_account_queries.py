#!/usr/bin/env python3
"""While one client downloads a statement at 1 MB/s, the store refuses every request for an account's balances or history.

The store has --query-memory-mb 128 and the chain has 2,500 transactions a ledger. --no-trigger omits the download.
The bug shows if one of those requests gets 503.
"""
import re
from concurrent.futures import ThreadPoolExecutor

from harness import *

CHAIN = {"seed": 12, "ledgers": 63, "accounts": 5000, "zipf": 1.3, "load": [[0, 2500], [1, 2500]]}
BYTES_PER_SECOND = 1_000_000


def read_at_constant_rate(response: http.client.HTTPResponse) -> None:
    with contextlib.suppress(OSError, http.client.HTTPException):
        while data := response.read(16 << 10):
            time.sleep(len(data) / BYTES_PER_SECOND)


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(CHAIN), store_flags=["--query-memory-mb", 128]).start()
    cluster.require_synced()
    accounts = re.findall(r'"to":"(G[A-Z2-7]{55})"', cluster.send_query("/v1/ledgers/50/transactions?limit=200")[1].decode())
    if HAS_TRIGGER:
        connection = http.client.HTTPConnection("127.0.0.1", cluster.query_ports[0], timeout=30)
        connection.request("GET", f"/v1/accounts/{max(accounts, key=accounts.count)}/statement?format=csv")
        threading.Thread(target=read_at_constant_rate, args=(connection.getresponse(),), daemon=True).start()
    paths = [f"/v1/accounts/{accounts[0]}", f"/v1/accounts/{accounts[0]}/transactions?limit=1", "/v1/ledgers/50/transactions?limit=1", "/v1/ledgers/50"]
    with ThreadPoolExecutor(len(paths)) as pool:
        replies = list(pool.map(cluster.send_query, paths))
    for path, (status, body) in zip(paths, replies):
        log(status, path, body[:150] if status != 200 else "")
    return any(status == 503 for status, _ in replies)


run_script(check_bug)
