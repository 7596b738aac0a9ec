#!/usr/bin/env python3
"""D6, operations#stores: the removal of a draining store completes although it has come to hold last copies.

Two stores, replicas=1. s1 is drained, and s0, whose syncs are slow, dies with its first new copies. s0 is replaced with an empty disk.
Expected: status lists s1 until s0 has the segments again. --no-trigger restarts s0 with its disk. Needs strace.
"""
from harness import *


def list_segment_names(cluster: NetworkCluster, store_name: str) -> set[str]:
    return {path.name for path in (cluster.directory / store_name).glob("segments/*.segment")}


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=2, worker_count=1, init_flags=("--replicas", 1))
    cluster.start()
    cluster.require_synced()
    own_names = list_segment_names(cluster, "s0")
    cluster.send_signal(signal.SIGSTOP, "mirror")  # Otherwise a replay soon hides the loss.
    cluster.processes["tracer"] = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync",
                                                    "-e", "inject=fsync,fdatasync:delay_enter=2000ms", "-p", str(cluster.processes["s0"].pid)], stderr=subprocess.DEVNULL)
    time.sleep(0.5)
    require(cluster.run_admin("store", "drain", "s1").returncode == 0, "the drain is accepted")
    require(wait_until(lambda: list_segment_names(cluster, "s0") > own_names, 30, 0.005), "s0 has a new copy")
    cluster.kill("s0", "tracer")
    time.sleep(5)
    require(cluster.wait_for_status(lambda status: len(status["stores"]) == 2, 10), "s1 is still a member 5 s after the death of s0")
    if HAS_TRIGGER:
        cluster.wipe_disks("s0")
    cluster.start("s0")
    require(list_segment_names(cluster, "s1"), "s1 holds segments")
    is_copied = wait_until(lambda: list_segment_names(cluster, "s1") <= list_segment_names(cluster, "s0"), 20)
    log(describe_status(require(cluster.wait_for_status(bool, 20, "s0"), "s0 reports a status")))
    if not is_copied:
        return True
    cluster.send_signal(signal.SIGCONT, "mirror")  # for the segments that only s0 had
    status = require(cluster.wait_for_status(lambda status: len(status["stores"]) == 1, 40, "s0"), "status no longer lists s1")
    return bool(status["unavailable_ranges"])


run_script(main)
