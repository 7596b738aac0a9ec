"""E6: with --engine none, check and sync disagree. --no-trigger changes nothing in the archive or the trusted hash.

Default: the results file of the checkpoint above the target is absent; check exits 1, and sync exits 0.
--empty-buckets: every bucket has 0 bytes. --low-hash: the trusted hash is that of ledger 40. In both, check exits 0, and sync fails.
"""
from harness import *


def compare_commands():
    chain, trusted_ledger = generate_chain(ledger_count=1023), 1000
    if HAS_TRIGGER and "--empty-buckets" in sys.argv:
        for path in (chain / "archive/bucket").rglob("*.gz"):
            path.write_bytes(b"")
    elif HAS_TRIGGER and "--low-hash" in sys.argv:
        trusted_ledger = 40
    elif HAS_TRIGGER:
        (chain / "archive" / get_checkpoint_path("results", 1023)).unlink()
    flags = ["--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, trusted_ledger), "--engine", "none"]
    check_exit_code, _ = run_command("check", *flags)
    sync_exit_code, _ = run_command("sync", "--data", WORK_DIRECTORY / "node", "--listen", f"127.0.0.1:{allocate_port()}", *flags, "--exit-when-synced", timeout_seconds=25)
    log(f"exit codes: check {check_exit_code}, sync {sync_exit_code}")
    return (check_exit_code == 0) != (sync_exit_code == 0)


run_script(compare_commands)
