#!/usr/bin/env python3
"""Requests to /rpc within the body limit take a store far beyond query_memory_mb (promise L3).

64 clients each send one JSON array of 512 KiB to a store with --query-memory-mb 128 and --cache-mb 16.
The store parses every element before it counts them and before admission, at about 240 MiB for each request.
--no-trigger sends valid requests of the same size (one getHealth call, padded with spaces).
The bug shows if the store's anonymous memory passes 1,024 MiB. The script kills the store at 3,072 MiB.
"""
import threading

from harness import *

CLIENT_COUNT = 64
BODY_BYTES = 512 << 10
MAX_EXPECTED_MIB = 1024
KILL_AT_MIB = 3072


def check_bug():
    cluster = QueryCluster(write_chain(SMALL_CHAIN), store_flags=["--query-memory-mb", 128, "--cache-mb", 16]).start()
    cluster.require_synced()
    store = cluster.processes["store-0"]
    body = b"[" + b"1," * (BODY_BYTES // 2 - 2) + b"1]" if HAS_TRIGGER else b'{"jsonrpc":"2.0","id":1,"method":"getHealth"}'.ljust(BODY_BYTES)
    log(f"the store has {read_memory_mib(store.pid)} MiB; {CLIENT_COUNT} clients send {len(body)} bytes each")
    replies = []
    clients = [threading.Thread(target=lambda: replies.append(cluster.send_query("/rpc", body, timeout_seconds=60))) for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.start()
    peak_mib = 0
    while any(client.is_alive() for client in clients):
        peak_mib = max(peak_mib, read_memory_mib(store.pid))
        if peak_mib > KILL_AT_MIB:
            kill_process(store)
        time.sleep(0.005)
    log(f"peak anonymous memory {peak_mib} MiB, expected at most {MAX_EXPECTED_MIB}; replies:", {(status, text[:110]) for status, text in replies})
    return peak_mib > MAX_EXPECTED_MIB


run_script(check_bug)
