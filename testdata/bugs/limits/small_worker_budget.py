#!/usr/bin/env python3
"""A worker with --worker-memory-mb 128 exceeds it on a chain of 1,000 transactions a ledger (promise L5). --no-trigger uses 100."""
from harness import *

BUDGET_MIB = 128


def check_bug() -> bool:
    load = 1000 if HAS_TRIGGER else 100
    chain_directory = write_chain({"seed": 12, "ledgers": 511, "accounts": 100000, "load": [[0, load], [1, load]]})
    cluster, samples_mib = QueryCluster(chain_directory, worker_count=1, worker_memory_mb=BUDGET_MIB).start(), []

    def sample_memory() -> bool:
        samples_mib.append(read_memory_mib(cluster.processes["worker-0"].pid))
        return cluster.get_status().get("state") == "synced"

    require_within(sample_memory, "synced", 300)
    log(f"peak anonymous memory of the worker: {max(samples_mib)} MiB")
    return max(samples_mib) > BUDGET_MIB


run_script(check_bug)
