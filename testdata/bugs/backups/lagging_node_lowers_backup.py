"""C6: after EIO for backup.json, a run from a node that is behind the backup lowers the backup's end.

The backup ends at ledger 1000 and the node at 900. Expected: the run is refused, and the first run's flags still restore. --no-trigger omits the read errors.
--delete deletes backup.json instead; after the refusal, the first node writes it again.
"""
from harness import *


def check_backup():
    chain, backup_directory = generate_chain(ledger_count=1023), WORK_DIRECTORY / "backup"
    nodes = [Node(f"node-{ledger}", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, ledger)) for ledger in (1000, 900)]
    for node in nodes:
        node.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", nodes[0].url, "--output", backup_directory))
    manifest_path = backup_directory / "backup.json"
    if "--delete" in sys.argv:
        manifest_path.unlink()
    injection = ["-e", "inject=read,pread64:error=EIO"] if HAS_TRIGGER and "--delete" not in sys.argv else []
    exit_code, output = run_command("-f", "-o", WORK_DIRECTORY / "trace", "-P", manifest_path, "-e", "trace=read,pread64", *injection,
                                    BINARY, "backup", "--node", nodes[1].url, "--output", backup_directory, binary="strace")
    if "--delete" in sys.argv and exit_code == 1 and not manifest_path.exists():
        run_checked("backup", "--node", nodes[0].url, "--output", backup_directory)
    log(f"the second run exits {exit_code}: {get_last_lines(output, 1)} | backup.json ends at", json.loads(manifest_path.read_text())["end"]["ledger"])
    verify_exit_code, output = run_command("verify", "--backup", backup_directory, *flags[2:4])
    log(f"verify exits {verify_exit_code}: {get_last_lines(output, 2)}")
    exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags, timeout_seconds=25)
    log(f"the restore exits {exit_code}: {get_last_lines(output)}")
    return exit_code != 0 or verify_exit_code != 0


run_script(check_backup)
