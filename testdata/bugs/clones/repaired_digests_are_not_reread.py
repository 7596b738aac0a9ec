#!/usr/bin/env python3
"""A restore stays halted after the documented repair of its backup's digest file (S5, C7).

The chain needs meta, as the public network does. The timeout exceeds the longest retry delay of a clone, 30 s.
With --no-trigger a segment file is damaged and repaired instead.
"""
from harness import *


def check_restore() -> bool:
    extract_fixture("restore-1")
    chain, backup = WORK_DIRECTORY / "restore-1", WORK_DIRECTORY / "backup"
    source = Node("source", "--mirror", chain / "archive", "--meta-source", chain / "lake", "--trusted-hash", get_trusted_hash(chain, 511))
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", backup))
    damaged_path = min(backup.rglob("*.digests" if HAS_TRIGGER else "*.segment"))
    flip_bit(damaged_path, 40)
    restored = Node("restored", *flags)
    require(restored.wait_for_status(lambda status: status["state"] in ("halted", "synced"), 20), "the restore has neither halted nor synced")
    damaged_path.unlink()
    run_checked("backup", "--node", source.url, "--output", backup)
    run_checked("verify", "--backup", backup)
    log("the backup is repaired and verified")
    is_synced = restored.wait_until_synced(45)
    log(describe_status(restored.get_status()))
    return not is_synced


run_script(check_restore)
