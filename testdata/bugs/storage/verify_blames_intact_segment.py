#!/usr/bin/env python3
"""For one flipped bit in end.ledger of backup.json, verify names an intact segment, and the repair fails (C7).

With --no-trigger the bit is flipped in end.header_hash.
"""
from harness import *


def check_repair() -> bool:
    chain, backup = generate_chain(ledger_count=1023), WORK_DIRECTORY / "backup"
    node = Node("source", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 900))
    node.require_synced()
    run_checked("backup", "--node", node.url, "--output", backup)
    match = re.search(rb'"ledger": 900' if HAS_TRIGGER else rb'"header_hash": "[a-f]*\d', (backup / "backup.json").read_bytes())
    flip_bit(backup / "backup.json", match.end() - 1)
    exit_code, output = run_command("verify", "--backup", backup)
    require(exit_code == 1, f"verify has exit code {exit_code}, expected 1")
    for path in [path for path in backup.rglob("*") if path.is_file() and str(path.relative_to(backup)) in output]:
        log("verify names", path.relative_to(backup))
        path.unlink()
    log("backup:", run_command("backup", "--node", node.url, "--output", backup))
    return run_command("verify", "--backup", backup)[0] != 0


run_script(check_repair)
