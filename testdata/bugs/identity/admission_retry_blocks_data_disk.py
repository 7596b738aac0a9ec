#!/usr/bin/env python3
"""D2, S8: while the volume of admission_directory fails slowly, the store's retries make it refuse uploads and blame its healthy data disk.

A following node has two stores and two replicas. Each open for writing in the admission_directory of store-1 fails with EIO after DELAY_SECONDS (default 6).
--no-trigger fails it without a delay. The bug shows if status blames the data disk, or the watermark stalls for 2 s, later than 5 s after the first failure.
Needs strace. Uses load/common.py.
"""
import hashlib

from harness import *

CHAIN = {"seed": 3, "ledgers": 1023, "accounts": 50, "load": [[0, 0.5], [1, 0.5]]}
DELAY_SECONDS = int(os.environ.get("DELAY_SECONDS", 6))


def fail_admission_writes(cluster: QueryCluster, delay_seconds: int) -> None:
    cluster.require_synced()
    cluster.processes["store-1"].terminate()
    cluster.processes["store-1"].wait()
    admission_directory = create_directory()
    path_hash = hashlib.sha256(bytes(cluster.directory / "store-1/admission")).hexdigest()[:16]
    delay = f":delay_enter={delay_seconds}s" if HAS_TRIGGER else ""
    spawn_process(["strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", cluster.directory / "trace", "-P", admission_directory / f"{path_hash}.admission.tmp", "-e", "trace=openat",
                   "-e", f"inject=openat:error=EIO{delay}", BINARY, *cluster.get_arguments("store-1"), "--admission-directory", admission_directory], cluster.directory / "store-1.log")


def measure_stall(cluster: QueryCluster, duration_seconds: int) -> tuple[float, list[str]]:
    """Returns the longest time without a higher watermark, and the last errors of status."""
    advance_time, watermark, max_stall_seconds, messages = time.monotonic(), 0, 0, []
    deadline = advance_time + duration_seconds
    while time.monotonic() < deadline:
        status = cluster.get_status()
        if status.get("watermark", 0) > watermark:
            advance_time, watermark = time.monotonic(), status["watermark"]
        max_stall_seconds = max(max_stall_seconds, time.monotonic() - advance_time)
        if (current := [error["message"] for error in status.get("errors", [])]) != messages:
            log(status.get("state"), watermark, messages := current)
        time.sleep(0.1)
    return max_stall_seconds, messages


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(CHAIN), store_count=int(os.environ.get("STORE_COUNT", 2)), close_interval="200ms").start()
    fail_admission_writes(cluster, DELAY_SECONDS)
    require_within(lambda: "INJECTED" in ((cluster.directory / "trace").read_text() if (cluster.directory / "trace").exists() else ""), "failing the first write")
    time.sleep(5)
    max_stall_seconds, messages = measure_stall(cluster, int(os.environ.get("OBSERVE_SECONDS", 30)))
    log(f"{(cluster.directory / 'trace').read_text().count('INJECTED')} attempts; the watermark stalled for up to {max_stall_seconds:.1f} s; errors at the end: {messages}")
    return max_stall_seconds > 2 or any("is slow" in message for message in messages)


if __name__ == "__main__":
    run_script(check_bug)
