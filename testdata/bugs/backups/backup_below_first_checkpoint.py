#!/usr/bin/env python3
"""A backup that ends before ledger 63 is written and verified, but its printed restore command exits 1 (C6).

The node ends at ledger 40, and with --no-trigger at ledger 70.
"""
from harness import *


def check_restore() -> bool:
    chain, backup = generate_chain(ledger_count=127), WORK_DIRECTORY / "backup"
    node = Node("source", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 40 if HAS_TRIGGER else 70))
    node.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", node.url, "--output", backup))
    run_checked("verify", "--backup", backup)
    exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags, timeout_seconds=30)
    log(f"the restore exits {exit_code}:", get_last_lines(output, 1))
    return exit_code != 0


run_script(check_restore)
