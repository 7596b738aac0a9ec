#!/usr/bin/env python3
"""A burst of requests for dense ledgers is admitted far beyond query_memory_mb if the store has so far read only a small ledger (promise L3).

Two stores have one replica, --query-memory-mb 256 and --cache-mb 16. A client reads ledger 1 at the store that lacks a dense
checkpoint. 900 clients then ask it for ledgers of that checkpoint, while the holder pauses for 0.7 s.
--no-trigger reads a dense ledger first. The bug shows if the anonymous memory of the queried store passes 640 MiB.
"""
import collections
import threading

from harness import *

CLIENT_COUNT = 900
MAX_EXPECTED_MIB = 640


def check_bug():
    cluster = QueryCluster(write_chain({**DENSE_CHAIN, "load": [[0, 2500], [1, 2500]]}), store_count=2, coordinator_flags=["--replicas", 1, "--segment-ledgers", 64],
                      store_flags=["--query-memory-mb", 256, "--cache-mb", 16], thread_count=2).start()
    cluster.require_synced()
    store_index = int(any(cluster.directory.glob("store-0/segments/0000000128-*")))
    queried, holder = cluster.processes[f"store-{store_index}"], cluster.processes[f"store-{1 - store_index}"]
    require_within(lambda: cluster.send_query(f"/v1/ledgers/{1 if HAS_TRIGGER else 150}", store_index=store_index)[0] == 200, "serving")
    status_counts, barrier = collections.Counter(), threading.Barrier(CLIENT_COUNT + 1)

    def read_ledger(ledger):
        barrier.wait()
        status_counts[cluster.send_query(f"/v1/ledgers/{ledger}", store_index=store_index, timeout_seconds=60)[0]] += 1

    clients = [threading.Thread(target=read_ledger, args=(128 + index % 64,), daemon=True) for index in range(CLIENT_COUNT)]
    for client in clients:
        client.start()
    holder.send_signal(signal.SIGSTOP)
    barrier.wait()
    time.sleep(0.7)
    holder.send_signal(signal.SIGCONT)
    queried_mib = holder_mib = 0
    while any(client.is_alive() for client in clients):
        queried_mib, holder_mib = max(queried_mib, read_memory_mib(queried.pid)), max(holder_mib, read_memory_mib(holder.pid))
        time.sleep(0.02)
    log("statuses:", dict(status_counts), f"; peak anonymous memory: queried store {queried_mib} MiB, holder {holder_mib} MiB")
    return max(queried_mib, holder_mib) > MAX_EXPECTED_MIB


run_script(check_bug)
