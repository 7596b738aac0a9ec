#!/usr/bin/env python3
"""The restore command that `backup` prints for a node with --engine none exits 1. With --no-trigger the engine is replay."""
from harness import *


def check_behavior() -> bool:
    node = Node("node", *get_source_flags(generate_chain()), "--engine", "none" if HAS_TRIGGER else "replay")
    node.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", node.url, "--output", WORK_DIRECTORY / "backup"))
    exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags)
    log(f"sync exits {exit_code}:", get_last_lines(output, 1))
    return exit_code != 0


run_script(check_behavior)
