#!/usr/bin/env python3
"""While the volume of admission_directory fails slowly, a change of leader stalls the watermark for the duration of two attempts.

A following node has two stores. Each open for writing in the admission_directory of store-1 fails with EIO after DELAY_SECONDS (default 8).
After WAIT_SECONDS, the coordinator restarts (EVENT=settings changes a timeout instead). --no-trigger fails the open without a delay.
The bug shows if the watermark then stalls for 5 s. Needs strace.
"""
from admission_retry_blocks_data_disk import CHAIN, fail_admission_writes, measure_stall
from harness import *

DELAY_SECONDS = int(os.environ.get("DELAY_SECONDS", 8))


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(CHAIN), store_count=int(os.environ.get("STORE_COUNT", 2)), worker_count=1, close_interval="200ms").start()
    fail_admission_writes(cluster, DELAY_SECONDS)
    time.sleep(int(os.environ.get("WAIT_SECONDS", 32)))
    if os.environ.get("EVENT", "restart") == "restart":
        kill_process(cluster.processes["coordinator-0"])
        cluster.start("coordinator-0")
    else:
        command = spawn_process([BINARY, "settings", "set", "store_timeout=77s", "--config", cluster.config_path], cluster.directory / "command.log")
    max_stall_seconds, _ = measure_stall(cluster, int(os.environ.get("OBSERVE_SECONDS", 25)))
    if os.environ.get("EVENT", "restart") != "restart":
        log("settings set exits", command.poll(), cluster.read_log("command")[-200:])
    log(f"the watermark stalled for up to {max_stall_seconds:.1f} s")
    return max_stall_seconds > 5


run_script(check_bug)
