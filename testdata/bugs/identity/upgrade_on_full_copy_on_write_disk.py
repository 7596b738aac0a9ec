#!/usr/bin/env python3
"""A store of format 1 does not start if its full disk also refuses an overwrite, as a copy-on-write file system may.

The script sets format_version to 1 in identity.json. strace emulates the file system: each write to that file or its
temporary file fails with ENOSPC. With --no-trigger only those to the temporary file fail, as on other full disks.
"""
from harness import *


def check_start() -> bool:
    cluster = Cluster("cluster", *get_source_flags(generate_chain(ledger_count=255))).start()
    cluster.require_synced()
    cluster.stop("store-0")
    path = cluster.directory / "store-0/identity.json"
    path.write_text(json.dumps({**json.loads(path.read_text()), "format_version": 1}))
    process = start_process(
        "traced-store", "-f", "-qq", "-o", os.devnull, "-P", f"{path}.tmp", *(["-P", path] if HAS_TRIGGER else []),
        "-e", "trace=write,pwrite64", "-e", "inject=write,pwrite64:error=ENOSPC", *cluster.processes["store-0"].args, binary="strace")
    require(wait_until(lambda: process.poll() is not None or cluster.get_status().get("state") == "synced", 60), "the store has neither exited nor synced")
    output = process.log_path.read_text()
    log(f"exit code of the store: {process.poll()};", get_last_lines(output, 1))
    require(process.poll() is None or "no space left on device" in output, "the store has exited without ENOSPC")
    return process.poll() is not None


run_script(check_start)
