#!/usr/bin/env python3
"""If the clone source is not up at the coordinator's first start, that coordinator cannot be restarted (G7, C4).

The source has segments of 64 ledgers, and the clone's configuration has no segment_ledgers. The source starts
4 s after the clone. Once the clone is synced, its coordinator is restarted with the same configuration.
With --no-trigger the source is up first.
"""
from harness import *


def check():
    chain = generate_chain(ledger_count=1023)
    source = Node("source", *get_source_flags(chain), "--segment-ledgers", 64)
    source.require_synced()
    if HAS_TRIGGER:
        source.stop()
    clone = Cluster("clone", "--clone-from", source.url, "--trusted-hashes", chain / "trusted-hashes.json").start()
    if HAS_TRIGGER:
        time.sleep(4)
        source.start(*get_source_flags(chain))
    status = clone.require_synced(60)
    log(f"synced with segments of {status['identity']['segment_ledgers']} ledgers; provenance {status['provenance']}")
    clone.stop("coordinator-0")
    coordinator = clone.start("coordinator-0").processes["coordinator-0"]
    is_synced = clone.wait_until_synced(10)
    log(f"after the restart: exit code {coordinator.poll()}:", get_last_lines(coordinator.log_path.read_text(), 1))
    return not is_synced


run_script(check)
