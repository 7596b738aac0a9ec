#!/usr/bin/env python3
"""One slowly read reply makes a store refuse other requests for as long as it lasts (api#limits, promises L3 and Q9).

The store has --query-memory-mb 128, the default on a machine with 1 GiB. The chain has 2,500 transactions a ledger.
Case 1: one client reads /v1/meta at 32 KB/s, which holds about a tenth of the budget. /archive/ is then never admitted.
Case 2: one client reads a CSV statement at 32 KB/s. Its estimate exceeds the budget, and it is never aborted, so /v1/status and /readyz fail too.
--no-trigger lets the client read at full speed.
The bug shows if a request of another client fails.
"""
import re
from concurrent.futures import ThreadPoolExecutor

from harness import *

CHAIN = {"seed": 12, "ledgers": 63, "accounts": 5000, "zipf": 1.3, "load": [[0, 2500], [1, 2500]]}
PROBE_PATHS = ["/v1/status", "/readyz", "/v1/ledgers/2", "/archive/ledger/00/00/00/ledger-0000003f.xdr.gz"]


def find_busiest_account(cluster):
    accounts = re.findall(r'"to":"(G[A-Z2-7]{55})"', cluster.send_query("/v1/ledgers/50/transactions?limit=200")[1].decode())
    return max(accounts, key=accounts.count)


def read_reply(port, path, is_stopped, progress):
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.connect(("127.0.0.1", port))
        connection.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n".encode())
        with contextlib.suppress(ConnectionError):
            while not is_stopped.is_set() and (data := connection.recv(8000 if HAS_TRIGGER else 1 << 20)):
                progress["received_bytes"] += len(data)
                time.sleep(0.25 if HAS_TRIGGER else 0)
        progress["has_ended"] = True


def count_failures(cluster, path):
    is_stopped, progress, failure_count = threading.Event(), {"received_bytes": 0, "has_ended": False}, 0
    threading.Thread(target=read_reply, args=(cluster.query_ports[0], path, is_stopped, progress), daemon=True).start()
    time.sleep(3)
    for _ in range(3):
        statuses = [status for status, _ in ThreadPoolExecutor().map(cluster.send_query, PROBE_PATHS)]
        log(f"beside {path[:24]} {progress}:", dict(zip(("status", "readyz", "ledger", "archive"), statuses)))
        failure_count += sum(status != 200 for status in statuses)
    is_stopped.set()
    time.sleep(1)
    return failure_count


def check_bug():
    cluster = QueryCluster(write_chain(CHAIN), store_flags=["--query-memory-mb", 128]).start()
    cluster.require_synced()
    account = find_busiest_account(cluster)
    return count_failures(cluster, "/v1/meta?from=2&to=63") + count_failures(cluster, f"/v1/accounts/{account}/statement?format=csv") > 0


run_script(check_bug)
