#!/usr/bin/env python3
"""sync exits 2, which stops its service unit for good, if one of two mirror directories is absent at a restart, as before its volume is mounted.

The node is synced and needs no mirror. FAULT=eio fails the stat of that directory with EIO instead (needs strace). --no-trigger omits the fault.
"""
from harness import *


def check_exit_code():
    chain, volume = generate_chain(ledger_count=511), WORK_DIRECTORY / "volume"
    shutil.copytree(chain / "archive", volume / "archive")
    arguments = ["sync", "--data", WORK_DIRECTORY / "node", "--listen", "127.0.0.1:0", "--workers", 1, "--mirror", chain / "archive", "--mirror", volume / "archive",
                 "--trusted-hash", get_trusted_hash(chain, 511), "--exit-when-synced"]
    run_checked(*arguments)
    if HAS_TRIGGER and os.environ.get("FAULT") == "eio":
        exit_code, output = run_command("-f", "-qq", "-o", os.devnull, "-P", volume / "archive", "-e", "trace=newfstatat", "-e", "inject=newfstatat:error=EIO", BINARY, *arguments, binary="strace")
    else:
        if HAS_TRIGGER:
            (volume / "archive").rename(volume / "unmounted")
        exit_code, output = run_command(*arguments)
        if HAS_TRIGGER:
            (volume / "unmounted").rename(volume / "archive")
    log(f"sync exits {exit_code}: {get_last_lines(output, 1)}")
    run_checked(*arguments)
    return exit_code == 2


run_script(check_exit_code)
