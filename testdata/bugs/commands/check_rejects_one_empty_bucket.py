"""E6, S1: check --engine none exits 1 if one of two mirrors has empty buckets, although the other is intact and sync exits 0.

--no-trigger deletes those buckets instead.
"""
from harness import *


def compare_commands():
    chain, damaged_archive = generate_chain(ledger_count=1023), WORK_DIRECTORY / "damaged"
    shutil.copytree(chain / "archive", damaged_archive)
    for path in list((damaged_archive / "bucket").rglob("*.gz")):
        path.write_bytes(b"") if HAS_TRIGGER else path.unlink()
    flags = ["--mirror", damaged_archive, *get_source_flags(chain), "--engine", "none"]
    check_exit_code, output = run_command("check", *flags)
    run_checked("sync", "--data", WORK_DIRECTORY / "node", "--listen", "127.0.0.1:0", "--workers", 2, *flags, "--exit-when-synced")
    log(f"sync exits 0, check exits {check_exit_code}: {get_last_lines(output, 4)}")
    return check_exit_code != 0


run_script(compare_commands)
