#!/usr/bin/env python3
"""Two clients that download a large statement at a constant rate abort each other, and neither finishes.

The store has --query-memory-mb 128 and the chain has 2,500 transactions a ledger, as in limits/statements_abort_each_other.py.
Each client has default socket options, reads 16 KiB at a time at BYTES_PER_SECOND, and retries one second after a failure.
--no-trigger runs one client. The bug shows if no client has a complete statement after TIMEOUT_SECONDS.
"""
import re
from concurrent.futures import ThreadPoolExecutor

from harness import *

CHAIN = {"seed": 12, "ledgers": 63, "accounts": 5000, "zipf": 1.3, "load": [[0, 2500], [1, 2500]]}
BYTES_PER_SECOND = 250_000
TIMEOUT_SECONDS = 40


def download_with_retries(port: int, path: str, expected_bytes: int, deadline: float, completed: threading.Event) -> None:
    while time.monotonic() < deadline and not completed.is_set():
        received_bytes = 0
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
            try:
                connection.request("GET", path)
                response = connection.getresponse()
                start_time = time.monotonic()
                while time.monotonic() < deadline and not completed.is_set() and (data := response.read(16 << 10)):
                    received_bytes += len(data)
                    time.sleep(max(0, start_time + received_bytes / BYTES_PER_SECOND - time.monotonic()))
                log(f"status {response.status}, {received_bytes} of {expected_bytes} bytes")
                if response.status == 200 and received_bytes == expected_bytes:
                    completed.set()
                    return
            except (OSError, http.client.HTTPException) as error:
                log(f"{type(error).__name__} after {received_bytes} of {expected_bytes} bytes")
        time.sleep(1)


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(CHAIN), store_flags=["--query-memory-mb", 128]).start()
    cluster.require_synced()
    accounts = re.findall(r'"to":"(G[A-Z2-7]{55})"', cluster.send_query("/v1/ledgers/50/transactions?limit=200")[1].decode())
    path = f"/v1/accounts/{max(accounts, key=accounts.count)}/statement?format=csv&from=52"
    status, statement = cluster.send_query(path, timeout_seconds=60)
    if status != 200:
        raise RuntimeError(f"the reference statement has status {status}")
    deadline, completed = time.monotonic() + TIMEOUT_SECONDS, threading.Event()
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda _: download_with_retries(cluster.query_ports[0], path, len(statement), deadline, completed), range(2 if HAS_TRIGGER else 1)))
    return not completed.is_set()


run_script(check_bug)
