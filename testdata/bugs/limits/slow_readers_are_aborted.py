#!/usr/bin/env python3
"""Clients that pause for much less than the permitted 30 s lose their replies under memory pressure (promise L1).

The store has --query-memory-mb 128. Each client requests a ledger, and starts to read after PAUSE_SECONDS. --no-trigger runs 10 clients, not 200.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

CHAIN = {"seed": 12, "ledgers": 63, "accounts": 5000, "load": [[0, 1500], [1, 1500]]}
PAUSE_SECONDS = 8


def read_after_pause(port: int, path: str) -> tuple[int, bytes | None]:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=60)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        time.sleep(PAUSE_SECONDS)
        with contextlib.suppress(OSError, http.client.HTTPException):
            return response.status, response.read()
        return response.status, None


def check_bug(max_file_bytes: int | None = None) -> bool:
    cluster, path = QueryCluster(write_chain(CHAIN), store_flags=["--query-memory-mb", 128]).start(), "/v1/ledgers/50"
    cluster.require_synced()
    if max_file_bytes:
        resource.prlimit(cluster.processes["store-0"].pid, resource.RLIMIT_FSIZE, (max_file_bytes, max_file_bytes))
    expected, client_count = cluster.send_query(path), 200 if HAS_TRIGGER else 10
    with ThreadPoolExecutor(client_count) as pool:
        replies = list(pool.map(lambda _: read_after_pause(cluster.query_ports[0], path), range(client_count)))
    broken_count = sum(reply[0] == 200 and reply != expected for reply in replies)
    log(f"of {client_count} replies, {replies.count(expected)} are complete and {broken_count} broken")
    return broken_count > 0


if __name__ == "__main__":
    run_script(check_bug)
