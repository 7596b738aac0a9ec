#!/usr/bin/env python3
"""Replay from a backup that ends within the checkpoint of the upgrade to protocol 24 halts there (C2).

The chain upgrades at ledger 420. The restore has the trusted hash of the second backup run (429) and the content
digest of the first (319). With --no-trigger it has the digest of the second run, so nothing is replayed.
fixture.tar.gz holds the chain restore-1 of the fixture of answers.
"""
from harness import *


def check_restore() -> bool:
    extract_fixture("restore-1")
    chain, flags_by_run = WORK_DIRECTORY / "restore-1", []
    for last_ledger in (319, 429):
        source = Node("source", "--mirror", chain / "archive", "--meta-source", chain / "lake", "--trusted-hash", get_trusted_hash(chain, last_ledger))
        require(source.wait_for_status(lambda status: status["watermark"] == last_ledger), f"the source has not reached ledger {last_ledger}")
        flags_by_run.append(get_restore_flags(run_checked("backup", "--node", source.url, "--output", WORK_DIRECTORY / "backup")))
        source.stop()
    flags = flags_by_run[1][:4] + flags_by_run[0 if HAS_TRIGGER else 1][4:]
    exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--publish-grace", "5s", "--exit-when-synced", *flags)
    log(f"sync exits {exit_code}:", get_last_lines(output, 4))
    return exit_code != 0


run_script(check_restore)
