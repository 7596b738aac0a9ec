#!/usr/bin/env python3
"""The documented repair of a backup fails if the damaged file is backup.json (C7).

One bit of backup.json is flipped. verify --backup names that file, the operator deletes it and runs backup
again. With --no-trigger the bit is flipped in the digest file, and the same steps repair the backup.
"""
from harness import *


def check():
    chain, backup = generate_chain(), WORK_DIRECTORY / "backup"
    node = Node("node", *get_source_flags(chain))
    node.require_synced()
    run_checked("backup", "--node", node.url, "--output", backup)
    key = "backup.json" if HAS_TRIGGER else "digests/000000.digests"
    flip_bit(backup / key, 0)
    exit_code, output = run_command("verify", "--backup", backup)
    log("verify --backup:", exit_code, get_last_lines(output))
    require(exit_code == 1 and key in output, f"verify --backup does not name {key}")
    (backup / key).unlink()
    exit_code, output = run_command("backup", "--node", node.url, "--output", backup)
    log(f"backup after the deletion of {key}:", exit_code, get_last_lines(output))
    return exit_code != 0 or run_command("verify", "--backup", backup)[0] != 0


run_script(check)
