#!/usr/bin/env python3
"""A read error in one old segment of a backup keeps every later ledger out of it (C6, C7).

strace fails the reads of that file's path with EIO. A run may exit 1, since a replacement has the same path,
but it must publish the new ledgers. With --no-trigger the file has a flipped bit instead.
"""
from harness import *


def check_backup() -> bool:
    strace_path = shutil.which("strace")
    require(strace_path, "strace is not on PATH")
    chain, backup = generate_chain(ledger_count=2047), WORK_DIRECTORY / "backup"
    node = Node("source", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 1023))
    node.require_synced()
    arguments = ["backup", "--node", node.url, "--output", backup]
    run_checked(*arguments)
    node.stop()
    node.start(*get_source_flags(chain))
    require(node.wait_for_status(lambda status: status["watermark"] == 2047), "the node has not reached ledger 2047")
    damaged_path = sorted(backup.rglob("*.segment"))[1]
    if HAS_TRIGGER:
        injection = ["-f", "-o", os.devnull, "-P", damaged_path, "-e", "trace=pread64,read", "-e", "inject=pread64,read:error=EIO"]
        exit_code, output = run_command(*injection, BINARY, *arguments, binary=strace_path)
    else:
        flip_bit(damaged_path, 1000)
        exit_code, output = run_command(*arguments)
    end_ledger = json.loads((backup / "backup.json").read_text())["end"]["ledger"]
    log(f"backup exits {exit_code}, and ends at ledger {end_ledger}, expected 2047:", get_last_lines(output, 1))
    return end_ledger != 2047


run_script(check_backup)
