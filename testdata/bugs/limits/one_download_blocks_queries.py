#!/usr/bin/env python3
"""L3, Q10: with query_memory_mb=128, the default of a store with 1 GiB, one download in progress makes all of /archive/ unavailable.

One client reads /v1/meta at 1 MB/s, far above the required 128 KiB in 30 s, and holds about 2 MiB of the budget.
--no-trigger keeps the setting and omits that client.
"""
import http.client
import threading
import time

from harness import *


def read_at_fixed_rate(response, stop_event):
    while not stop_event.wait(0.1) and response.read(100_000):
        pass


def find_violations():
    node = start_synced_node(*get_source_flags(write_chain(dict(seed=5, ledgers=4095, accounts=500, load=[[0, 20], [1, 20]]))), "--query-memory-mb", 128)
    if HAS_TRIGGER:
        connection, stop_event = http.client.HTTPConnection("127.0.0.1", node.port), threading.Event()
        cleanup.callback(stop_event.set)
        connection.request("GET", "/v1/meta?from=1&to=4095")
        threading.Thread(target=read_at_fixed_rate, args=(connection.getresponse(), stop_event), daemon=True).start()
    violations = []
    for path in ["/archive/.well-known/stellar-history.json", "/archive/ledger/00/00/00/ledger-0000003f.xdr.gz", "/v1/ledgers/100"]:
        start_time = time.monotonic()
        status, body = send_request(node.url + path, timeout_seconds=30)
        print(f"{path}: status {status} after {time.monotonic() - start_time:.1f} s")
        if status != 200:
            violations.append(f"GET {path}: status {status}, expected 200: {body.decode().strip()}")
    return violations


run_script(find_violations)
