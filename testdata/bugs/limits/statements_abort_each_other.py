#!/usr/bin/env python3
"""Two clients that download a large statement and retry after a failure abort each other, and neither finishes.

The store has --query-memory-mb 128 and the chain has 2,500 transactions a ledger. Each client reads at a constant
rate at which one download takes DOWNLOAD_SECONDS, and retries one second after a failure.
--no-trigger starts the second client after the first has finished.
The bug shows if a client has no complete statement after TIMEOUT_SECONDS.
"""
import re
from concurrent.futures import ThreadPoolExecutor

from harness import *

CHAIN = {"seed": 12, "ledgers": 63, "accounts": 5000, "zipf": 1.3, "load": [[0, 2500], [1, 2500]]}
DOWNLOAD_SECONDS = 12
TIMEOUT_SECONDS = 45


def download_with_retries(port: int, path: str, expected_bytes: int, deadline: float) -> bool:
    while time.monotonic() < deadline:
        received_bytes = 0
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
            try:
                connection.connect()
                connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
                connection.request("GET", path)
                response = connection.getresponse()
                while time.monotonic() < deadline and (data := response.read(64 << 10)):
                    received_bytes += len(data)
                    time.sleep(DOWNLOAD_SECONDS * len(data) / expected_bytes)
                log(f"status {response.status}, {received_bytes} of {expected_bytes} bytes")
                if response.status == 200 and received_bytes == expected_bytes:
                    return True
            except (OSError, http.client.HTTPException) as error:
                log(f"{type(error).__name__} after {received_bytes} of {expected_bytes} bytes")
        time.sleep(1)
    return False


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(CHAIN), store_flags=["--query-memory-mb", 128]).start()
    cluster.require_synced()
    accounts = re.findall(r'"to":"(G[A-Z2-7]{55})"', cluster.send_query("/v1/ledgers/50/transactions?limit=200")[1].decode())
    path = f"/v1/accounts/{max(accounts, key=accounts.count)}/statement?format=csv"
    status, statement = cluster.send_query(path, timeout_seconds=60)
    if status != 200:
        raise RuntimeError(f"the reference statement has status {status}")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    with ThreadPoolExecutor(2 if HAS_TRIGGER else 1) as pool:
        results = list(pool.map(lambda _: download_with_retries(cluster.query_ports[0], path, len(statement), deadline), range(2)))
    log(f"{sum(results)} of 2 clients have their statement")
    return not all(results)


run_script(check_bug)
