#!/usr/bin/env python3
"""A restore from found segments halts at ledger 0 if their last ledger is within a checkpoint (C5).

The segments of a backup are copied into a new store. The backup is the mirror, and the hash and the digest
are those that backup printed. With --no-trigger the same restore also has --network-passphrase.
"""
from harness import *

LAST_LEDGER = 1000


def check_restore() -> bool:
    chain, backup = generate_chain(ledger_count=1023), WORK_DIRECTORY / "backup"
    source = Node("source", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, LAST_LEDGER))
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", backup))[2:]
    source.kill()
    if not HAS_TRIGGER:
        flags += ["--network-passphrase", json.loads((backup / "backup.json").read_text())["identity"]["network_passphrase"]]
    shutil.copytree(backup / "segments", WORK_DIRECTORY / "restored/store-0/segments")
    node = Node("restored", "--mirror", backup, "--publish-grace", "3s", *flags)
    is_synced = node.wait_for_status(lambda status: status["watermark"] == LAST_LEDGER, 20)
    log(describe_status(node.get_status()))
    return not is_synced


run_script(check_restore)
