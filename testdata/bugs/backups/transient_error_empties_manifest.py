"""C6: a backup run that gets EIO for an intact backup.json, and is then killed, leaves a manifest without ledgers.

The first run reports ledger 1023. strace fails the second run's reads of backup.json, and the run is killed when it requests a new
segment. Expected: the flags of the first run still verify and restore ledger 1023. --no-trigger omits the read errors.
--segment-size takes the second run from a node with segments of 512 ledgers.
"""
from harness import *


def check_backup():
    chain, backup_directory, is_requested = generate_chain(), WORK_DIRECTORY / "backup", threading.Event()
    node = Node("node", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 1023))
    node.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", node.url, "--output", backup_directory))
    node.stop()
    node = Node("other", *get_source_flags(chain), "--segment-ledgers", 512) if "--segment-size" in sys.argv else Node("node", *get_source_flags(chain))
    require(node.wait_for_status(lambda status: status["watermark"] == 2047), "the node did not reach ledger 2047")

    def block_segment(request):
        if "segment" in request.path and ("1024" in request.path or "--segment-size" in sys.argv):
            is_requested.set()
            time.sleep(60)

    manifest_path = backup_directory / "backup.json"
    injection = ["-e", "inject=read,pread64:error=EIO"] if HAS_TRIGGER else []
    run = start_process("backup", "-f", "-o", WORK_DIRECTORY / "trace", "-P", manifest_path, "-e", "trace=read,pread64", *injection,
                        BINARY, "backup", "--node", start_proxy(node.url, block_segment), "--output", backup_directory, binary="strace")
    require(wait_until(lambda: is_requested.is_set() or run.poll() is not None, 30), "the second run has requested no segment")
    time.sleep(float(os.environ.get("KILL_DELAY_SECONDS", 0)))
    kill_process(run)
    node.kill()
    log("second run:", get_last_lines(run.log_path.read_text()), "| backup.json ends at", json.loads(manifest_path.read_text())["end"]["ledger"])
    verify_exit_code, output = run_command("verify", "--backup", backup_directory, "--trusted-hash", get_trusted_hash(chain, 1023))
    log(f"verify exits {verify_exit_code}: {get_last_lines(output)}")
    exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags, timeout_seconds=25)
    log(f"the restore exits {exit_code}:", re.findall(r"(?im)^.*watermark.*$", output)[-1:])
    return exit_code != 0 or verify_exit_code != 0


run_script(check_backup)
