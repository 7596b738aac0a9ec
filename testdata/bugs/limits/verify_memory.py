#!/usr/bin/env python3
"""A plain `ledgersync verify` takes a store far beyond query_memory_mb, in proportion to its cores (promise L3).

The store has --query-memory-mb 128 and --cache-mb 16, and GOMAXPROCS=32 as on a machine with 32 cores. The script confines it to 4 CPUs.
The chain has 32 segments of 64 ledgers with 1,000 transactions a ledger. Each request checks one segment for each core at once, in no budget.
--no-trigger verifies the same segments with one command for each.
The bug shows if the store's anonymous memory passes 1,024 MiB.
"""
from harness import *

LEDGER_COUNT = 2047
MAX_EXPECTED_MIB = 1024


def check_bug():
    cluster = QueryCluster(write_chain({**DENSE_CHAIN, "ledgers": LEDGER_COUNT, "load": [[0, 1000], [1, 1000]]}), coordinator_flags=["--segment-ledgers", 64],
                      store_flags=["--query-memory-mb", 128, "--cache-mb", 16]).start()
    cluster.require_synced(120)
    kill_process(cluster.processes["store-0"])
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, random.sample(cpus, min(4, len(cpus))))
    cluster.thread_count = 32
    cluster.start("store-0").require_synced()
    store = cluster.processes["store-0"]
    log(f"the store has {read_memory_mib(store.pid)} MiB")
    peak_mib = 0
    for first, last in [(1, LEDGER_COUNT)] if HAS_TRIGGER else [(max(1, first), first + 63) for first in range(0, LEDGER_COUNT, 64)]:
        command = spawn_process([BINARY, "verify", "--node", f"http://127.0.0.1:{cluster.query_ports[0]}", "--from", first, "--to", last], cluster.directory / "verify.log")
        while command.poll() is None:
            peak_mib = max(peak_mib, read_memory_mib(store.pid))
            time.sleep(0.01)
        if command.returncode:
            raise RuntimeError(f"verify exited with {command.returncode}: {cluster.read_log('verify')}")
    log(f"peak anonymous memory during verify {peak_mib} MiB, expected at most {MAX_EXPECTED_MIB}")
    return peak_mib > MAX_EXPECTED_MIB


run_script(check_bug)
