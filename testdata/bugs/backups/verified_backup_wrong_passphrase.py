#!/usr/bin/env python3
"""A backup with one flipped bit passes verify --backup, but the printed restore command fails (C7, E4).

The bit is in networkPassphrase of the backup's only state file. With --no-trigger the backup is unmodified.
"""
from harness import *


def check():
    chain, backup = generate_chain(ledger_count=1023), WORK_DIRECTORY / "backup"
    source = Node("source", *get_source_flags(chain))
    passphrase = source.require_synced()["identity"]["network_passphrase"]
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", backup))
    source.kill()
    if HAS_TRIGGER:
        path = backup / get_checkpoint_path("history", 63)
        flip_bit(path, path.read_bytes().index(passphrase.encode()) + 2)
    verify_exit_code, output = run_command("verify", "--backup", backup, "--trusted-hash", flags[3])
    log(f"verify --backup exits {verify_exit_code}:", get_last_lines(output, 1))
    exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags, timeout_seconds=30)
    log(f"the restore exits {exit_code}:", get_last_lines(output, 1))
    return verify_exit_code == 0 and exit_code != 0


run_script(check)
