#!/usr/bin/env python3
"""verify reports a node as intact although a store's index shard and its parity file are all zeros.

Expected: exit code 1, since "Verify has each store reread its segments and indexes".
With --no-trigger the same damage is in that store's index/, which verify reports.
"""
from harness import *


def check_verify() -> bool:
    flags = [*get_source_flags(generate_chain(ledger_count=20000)), "--segment-ledgers", 64]
    cluster = Cluster("cluster", *flags, store_count=10, worker_count=1, thread_count=2).start()
    cluster.require_synced(90)
    directory = cluster.directory / "store-0" / ("index-shard" if HAS_TRIGGER else "index")
    require_within(lambda: any(directory.glob("*.run.parity")), f"{directory.name} has a run")
    time.sleep(1)
    for path in directory.glob("*.run*"):
        with open(path, "r+b") as file:
            file.write(bytes(path.stat().st_size))
    exit_code, output = run_command("verify", "--node", cluster.url)
    log(f"verify exits {exit_code}:", get_last_lines(output, 2))
    return exit_code == 0


run_script(check_verify)
