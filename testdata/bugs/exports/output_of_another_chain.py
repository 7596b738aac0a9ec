#!/usr/bin/env python3
"""export overwrites a backup of another chain, and backup an archive of another chain; both exit 0 (C8).

With --no-trigger the existing backup and archive are of the node's own chain, and stay intact.
"""
from harness import *


def check():
    chain = generate_chain(ledger_count=1023)
    node = Node("node", *get_source_flags(chain))
    owner = Node("owner", *get_source_flags(generate_chain("other-chain", 1023, seed=11) if HAS_TRIGGER else chain))
    node.require_synced()
    owner.require_synced()
    backup, archive = WORK_DIRECTORY / "backup", WORK_DIRECTORY / "archive"
    flags = get_restore_flags(run_checked("backup", "--node", owner.url, "--output", backup))
    run_checked("export", "--node", owner.url, "--output", archive)
    owner.kill()
    log("export onto the backup exits", run_command("export", "--node", node.url, "--output", backup)[0])
    log("backup onto the archive exits", run_command("backup", "--node", node.url, "--output", archive)[0])
    verify_exit_code, verify_output = run_command("verify", "--backup", backup)
    scan_exit_code, scan_output = run_command("scan", archive)
    log("verify --backup:", verify_exit_code, get_last_lines(verify_output, 1))
    log("scan of the archive:", scan_exit_code, get_last_lines(scan_output, 1))
    restored = Node("restored", *flags)
    is_restored = restored.wait_until_synced(10)
    log("restore of the backup:", describe_status(restored.get_status()), get_last_lines(restored.read_log(), 1))
    return verify_exit_code != 0 or scan_exit_code != 0 or not is_restored


run_script(check)
