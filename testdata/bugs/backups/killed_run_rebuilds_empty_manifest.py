"""C6: a backup in S3 has lost backup.json and its copies, and the run that replaces them is killed. Its manifest has no ledgers.

Expected: the flags of the first run restore ledger 1000. --no-trigger keeps the copies.
"""
from harness import *


def check_backup():
    chain, s3, is_uploading = generate_chain(), S3Server(), threading.Event()
    old_node, new_node = Node("old", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 1000)), Node("new", *get_source_flags(chain))
    old_node.require_synced()
    new_node.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", old_node.url, "--output", s3.get_url("backup")))
    for key in [key for key in s3.objects if "backup.json" in key and (HAS_TRIGGER or "versions/" not in key)]:
        del s3.objects[key]

    def refuse_segment(request):
        if request.command != "PUT" or not request.key.endswith(".segment"):
            return False
        is_uploading.set()
        return request.send_s3_error(503, "SlowDown")

    s3.hook = refuse_segment
    run = start_process("backup", "backup", "--node", new_node.url, "--output", s3.get_url("backup"))
    require(is_uploading.wait(30), "the second run has uploaded no segment")
    kill_process(run)
    log("backup.json ends at", json.loads(s3.objects["backup/backup.json"])["end"]["ledger"])
    exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags, timeout_seconds=25)
    log(f"the restore exits {exit_code}: {get_last_lines(output)}")
    return exit_code != 0


run_script(check_backup)
