#!/usr/bin/env python3
"""Intact files in a new store's segments/ are not used if --content-digest is within a checkpoint of a longer segment (C5).

The flags are those that the first backup printed, at ledger 1100. The backup is then extended, so that one
segment holds ledgers 1024..1279. With --no-trigger it is not extended.
"""
from harness import *


def check():
    chain, backup = generate_chain(), WORK_DIRECTORY / "backup"
    source = Node("source", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 1100))
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", backup))
    source.stop()
    if HAS_TRIGGER:
        source.start(*get_source_flags(chain))
        source.require_synced()
        run_checked("backup", "--node", source.url, "--output", backup)
        source.kill()
    # What remains of the backup is a mirror of header files.
    (WORK_DIRECTORY / "restored/store-0").mkdir(parents=True)
    shutil.move(backup / "segments/0000", WORK_DIRECTORY / "restored/store-0/segments")
    restored = Node("restored", "--mirror", backup, *flags[2:])
    is_synced = restored.wait_until_synced(20)
    status = restored.get_status()
    log(f"state {status['state']}, watermark {status['watermark']};", [error["message"][:160] for error in status["errors"] if error["party"] == "clone_source"])
    return not is_synced


run_script(check)
