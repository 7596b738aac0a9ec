#!/usr/bin/env python3
"""Backup and restore turn "meta not proven" into "proven by the content digest" (C1, Q16).

A node is cloned without --content-digest, so its status marks the meta as unproven. It is backed up, and restored
with the flags that backup prints. The printed digest was computed from the unproven meta, so the restored node must
keep the mark, or backup must not offer that digest as proof. With --no-trigger the clone has its source's digest.
"""
from harness import *


def list_unproven_ranges(status):
    return [run["range"] for run in status["provenance"] if run.get("meta_proven_by") == "trusted_from_source"]


def check():
    chain = generate_chain(ledger_count=1023)
    source = Node("source", *get_source_flags(chain))
    digest_flags = ["--content-digest", f"1023:{source.require_synced()['content_digest']}"]
    clone = Node("clone", "--clone-from", source.url, "--trusted-hashes", chain / "trusted-hashes.json", *([] if HAS_TRIGGER else digest_flags), binary=os.environ["LEDGERSYNC_PROTOCOL_3_BINARY"])
    expected = list_unproven_ranges(clone.require_synced())
    output = run_checked("backup", "--node", clone.url, "--output", WORK_DIRECTORY / "backup")
    log("backup printed:", get_last_lines(output))
    status = Node("restored", *get_restore_flags(output)).require_synced()
    log(f"unproven ranges: {expected} before the backup, {list_unproven_ranges(status)} after the restore; provenance {status['provenance']}")
    return list_unproven_ranges(status) != expected


run_script(check)
