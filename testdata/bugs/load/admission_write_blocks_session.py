#!/usr/bin/env python3
"""While the volume of admission_directory fails slowly, a change of leader stalls the watermark for the duration of two attempts.

A following node has two stores. Each open for writing in the admission_directory of store-1 fails with EIO after DELAY_SECONDS (default 8).
After WAIT_SECONDS, the coordinator restarts (EVENT=settings changes a timeout instead). --no-trigger fails the open without a delay.
The bug shows if the watermark then stalls for 5 s. Needs strace.
"""
import hashlib

from common import *

CHAIN = {"seed": 3, "ledgers": 1023, "accounts": 50, "load": [[0, 0.5], [1, 0.5]]}
DELAY_SECONDS = int(os.environ.get("DELAY_SECONDS", 8))


def check_bug() -> bool:
    cluster = Cluster(generate_chain(CHAIN), store_count=int(os.environ.get("STORE_COUNT", 2)), worker_count=1, close_interval="200ms").start()
    cluster.wait_until_synced()
    cluster.processes["store-1"].terminate()
    cluster.processes["store-1"].wait()
    admission_directory = create_directory()
    path_hash = hashlib.sha256(bytes(cluster.directory / "store-1/admission")).hexdigest()[:16]
    delay = f":delay_enter={DELAY_SECONDS}s" if HAS_TRIGGER else ""
    start_process(["strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", cluster.directory / "trace", "-P", admission_directory / f"{path_hash}.admission.tmp", "-e", "trace=openat",
                   "-e", f"inject=openat:error=EIO{delay}", BINARY, *cluster.commands["store-1"], "--admission-directory", admission_directory], cluster.directory / "store-1.log")
    time.sleep(int(os.environ.get("WAIT_SECONDS", 32)))
    if os.environ.get("EVENT", "restart") == "restart":
        stop_process(cluster.processes["coordinator-0"])
        cluster.start("coordinator-0")
    else:
        command = start_process([BINARY, "settings", "set", "store_timeout=77s", "--config", cluster.config_path], cluster.directory / "command.log")
    advance_time, watermark, max_stall_seconds, messages = time.monotonic(), 0, 0, []
    deadline = advance_time + int(os.environ.get("OBSERVE_SECONDS", 25))
    while time.monotonic() < deadline:
        status = cluster.get_status()
        if status.get("watermark", 0) > watermark:
            advance_time, watermark = time.monotonic(), status["watermark"]
        max_stall_seconds = max(max_stall_seconds, time.monotonic() - advance_time)
        if (current := [error["message"][-90:] for error in status.get("errors", [])]) != messages:
            log_message(status.get("state"), watermark, messages := current)
        time.sleep(0.1)
    if os.environ.get("EVENT", "restart") != "restart":
        log_message("settings set exits", command.poll(), cluster.read_log("command")[-200:])
    log_message(f"the watermark stalled for up to {max_stall_seconds:.1f} s")
    return max_stall_seconds > 5


run_script(check_bug)
