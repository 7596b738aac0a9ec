#!/usr/bin/env python3
"""S8: while a store's disk keeps failing, status lists that failure as resolved several times a second, and evicts the errors that did end.

A following node has three stores. store-2 restarts, which gives a resolved error, and each of its rename calls then fails with EIO. Needs strace.
--no-trigger restarts it without the fault. Uses load/common.py.
"""
from harness import *

CHAIN = {"seed": 3, "ledgers": 1023, "accounts": 50, "load": [[0, 0.5], [1, 0.5]]}


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(CHAIN), store_count=3, close_interval="300ms", coordinator_flags=["--segment-ledgers", 64]).start()
    cluster.require_synced()

    def count_errors(key: str, text: str) -> int:
        return sum(text in error["message"] for error in cluster.get_status().get(key, []))

    kill_process(cluster.processes["store-2"])
    require_within(lambda: count_errors("errors", "is not connected"), "reporting the absence of store-2")
    injection = ["-e", "inject=renameat,renameat2:error=EIO"] if HAS_TRIGGER else []
    spawn_process(["strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", os.devnull, "-e", "trace=renameat,renameat2", *injection,
                   BINARY, *cluster.get_arguments("store-2")], cluster.directory / "store-2.log")
    time.sleep(2)
    require_within(lambda: count_errors("resolved_errors", "is not connected"), "listing the absence as resolved")
    time.sleep(25)
    false_count = count_errors("resolved_errors", "input/output error")
    log(f"the disk still fails: {count_errors('errors', 'input/output error')} errors and {false_count} resolved errors name it; "
                f"the error that ended is listed: {count_errors('resolved_errors', 'is not connected') > 0}")
    return false_count > 0


run_script(check_bug)
