#!/usr/bin/env python3
"""A restore that first starts beside a damaged backup.json keeps the default segment size, and halts for good (C2, C7, S5).

The backup has --engine none and segments of 128 ledgers. After the documented repair of backup.json, the
restore is restarted with the same flags. With --no-trigger its first start follows the repair.
"""
from harness import *


def check_restore() -> bool:
    source, backup = Node("source", "--engine", "none", "--segment-ledgers", 128, *get_source_flags(generate_chain(ledger_count=511))), WORK_DIRECTORY / "backup"
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", backup))
    flip_bit(backup / "backup.json", 0)
    if HAS_TRIGGER:
        restored = Node("restored", *flags)
        wait_until(lambda: restored.process.poll() is not None or restored.get_status().get("state") == "halted", 15)
        log("first start:", describe_status(restored.get_status())[:60])
        restored.stop()
    (backup / "backup.json").unlink()
    run_checked("backup", "--node", source.url, "--output", backup)
    run_checked("verify", "--backup", backup)
    exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags, timeout_seconds=30)
    log(f"the restore of the repaired backup exits {exit_code}:", get_last_lines(output, 4))
    return exit_code != 0


run_script(check_restore)
