#!/usr/bin/env python3
"""Known bug m-z 12: on an S3 server that ignores If-Match, two overlapping backups both exit 0 and destroy the backup (C6).

The last write of backup.json by the first run is delayed until a second run has finished.
With --no-trigger the server enforces conditional writes.
"""
from harness import *


def check():
    chain, server = generate_chain(), S3Server(has_conditional_writes=not HAS_TRIGGER)
    location, is_delayed, is_released = server.get_url("backup"), threading.Event(), threading.Event()
    node = Node("node", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 1100))
    node.require_synced()

    def delay_last_manifest(request):
        if request.command == "PUT" and request.key.endswith("backup.json") and b"short_segments" in request.body and not is_delayed.is_set():
            is_delayed.set()
            is_released.wait(50)

    server.hook = delay_last_manifest
    first_run = start_process("first-run", "backup", "--node", node.url, "--output", location)
    require(is_delayed.wait(30), "the first run has not written its last manifest")
    node.stop()
    node.start(*get_source_flags(chain))
    node.require_synced()
    second_exit_code, output = run_command("backup", "--node", node.url, "--output", location)
    is_released.set()
    exit_codes = [first_run.wait(30), second_exit_code]
    log("exit codes of the two runs:", exit_codes, "; backup.json ends at ledger", json.loads(server.objects["backup/backup.json"])["end"]["ledger"])
    if second_exit_code != 0:
        return False  # A run that refuses this server is correct too.
    node.kill()
    verify_exit_code, verify_output = run_command("verify", "--backup", location)
    log("verify --backup:", verify_exit_code, get_last_lines(verify_output))
    restored = Node("restored", *get_restore_flags(output))
    is_restored = restored.wait_until_synced(20)
    log("restore with the flags of the second run:", describe_status(restored.get_status()))
    return verify_exit_code != 0 or not is_restored


run_script(check)
