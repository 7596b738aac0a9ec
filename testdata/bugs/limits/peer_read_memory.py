#!/usr/bin/env python3
"""Abandoned /archive/ requests to one store take another store far beyond query_memory_mb (promise L3).

Two stores have one replica, --query-memory-mb 256 and --cache-mb 16. For 40 s, 4 clients ask store A for a
transactions file that only store B holds, time out after 50 ms and retry. A releases the memory of a request when its
client disconnects, but B derives the whole file for each one, outside any budget and without checking for cancellation.
--no-trigger gives the same clients a timeout of 30 s.
The bug shows if the anonymous memory of B, which has no client, passes 640 MiB. The script stops the load at 3,072 MiB.
"""
import collections
import threading

from harness import *

CLIENT_COUNT = 4
LOAD_SECONDS = 40
MAX_EXPECTED_MIB = 640
STOP_AT_MIB = 3072


def find_remote_checkpoint(cluster):
    """Returns the index of a store and a checkpoint that it does not hold."""
    for store_index in range(2):
        for checkpoint in (127, 191):
            if cluster.send_query(f"/v1/clone/segments?from={checkpoint - 63}&to={checkpoint}&local=true", store_index=store_index)[0] == 404:
                return store_index, checkpoint
    raise RuntimeError("both stores hold every checkpoint, expected one replica")


def check_bug():
    cluster = QueryCluster(write_chain(DENSE_CHAIN), store_count=2, coordinator_flags=["--replicas", 1, "--segment-ledgers", 64],
                      store_flags=["--query-memory-mb", 256, "--cache-mb", 16], thread_count=2).start()
    cluster.require_synced()
    store_index, checkpoint = find_remote_checkpoint(cluster)
    queried, holder_name = cluster.processes[f"store-{store_index}"], f"store-{1 - store_index}"
    path = f"/archive/transactions/00/00/00/transactions-{checkpoint:08x}.xdr.gz"
    status_counts, is_stopped = collections.Counter(), threading.Event()

    def send_requests():
        while not is_stopped.is_set():
            status_counts[cluster.send_query(path, store_index=store_index, timeout_seconds=0.05 if HAS_TRIGGER else 30)[0]] += 1

    for _ in range(CLIENT_COUNT):
        threading.Thread(target=send_requests, daemon=True).start()
    deadline, queried_mib, holder_mib = time.monotonic() + LOAD_SECONDS, 0, 0
    while time.monotonic() < deadline and holder_mib < STOP_AT_MIB:
        queried_mib, holder_mib = max(queried_mib, read_memory_mib(queried.pid)), max(holder_mib, read_memory_mib(cluster.processes[holder_name].pid))
        time.sleep(0.05)
    is_stopped.set()
    log("statuses (0 is a timeout):", dict(status_counts), "; derivations running on the holder:", cluster.count_goroutines(holder_name, "deriveFile"))
    log(f"peak anonymous memory: queried store {queried_mib} MiB, holder {holder_mib} MiB, expected at most {MAX_EXPECTED_MIB}")
    return holder_mib > MAX_EXPECTED_MIB


run_script(check_bug)
