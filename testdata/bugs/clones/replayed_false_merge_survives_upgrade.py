#!/usr/bin/env python3
"""K11: a state file that 3b8b471 replayed from a clone's false pending merge is served with status 200, and verify passes.

LEDGERSYNC_FORMAT_2_BINARY is a build of 3b8b471. The backup's state file of checkpoint 1087 has two outputs swapped.
Expected: the state file of checkpoint 1151 equals the archive's, or is refused. With --no-trigger the backup is unmodified.
"""
from harness import *
from forged_state_file import swap_pending_merges


def check_state_file() -> bool:
    old_binary = require(os.environ.get("LEDGERSYNC_FORMAT_2_BINARY"), "LEDGERSYNC_FORMAT_2_BINARY is not set")
    chain, backup = generate_chain(ledger_count=1151, upgrades=[[0, 10]], binary=old_binary), WORK_DIRECTORY / "backup"
    short_flags = ["--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 1087)]
    source = Node("source", *short_flags, "--segment-ledgers", 64, binary=old_binary)
    source.require_synced()
    run_checked("backup", "--node", source.url, "--output", backup, binary=old_binary)
    source.kill()
    if HAS_TRIGGER:
        swap_pending_merges(next(backup.rglob("0000001024-*.segment")))
    clone = Node("clone", "--clone-from", backup, *short_flags, binary=old_binary)
    clone.require_synced()
    clone.stop()
    clone.start("--clone-from", backup, *get_source_flags(chain), binary=old_binary)
    require(clone.wait_for_status(lambda status: status["watermark"] == 1151), "3b8b471 replays to ledger 1151")
    clone.stop()
    clone.start(*get_source_flags(chain))
    clone.require_synced()
    time.sleep(4)  # The store proves cloned state files each second.
    path = get_checkpoint_path("history", 1151)
    status_code, body = send_request(f"{clone.url}/archive/{path}")
    log(f"{path} has the status {status_code}; verify:", run_command("verify", "--node", clone.url))
    return status_code == 200 and json.loads(body)["currentBuckets"] != json.loads((chain / "archive" / path).read_text())["currentBuckets"]


run_script(check_state_file)
