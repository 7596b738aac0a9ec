#!/usr/bin/env python3
"""G1, W9: a copy to a store whose disk reads block never fails, so no healthy store receives that segment.

Four stores and two replicas. The reads of s1 block, and s3 is drained. With --lost, s3 is killed instead.
--no-trigger makes the reads fail with EIO instead of blocking. Requires strace.
"""
from harness import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 30))


def count_unrepaired(cluster: NetworkCluster, segment_names: set[str]) -> int:
    return sum(sum((cluster.directory / store / "segments" / name).exists() for store in ("s0", "s1", "s2")) < 2 for name in segment_names)


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=4, worker_count=1, init_flags=["--segment-ledgers", 64, "--store-timeout", "3s"])
    cluster.start()
    cluster.require_synced()
    held = {store: {path.name for path in (cluster.directory / store).glob("segments/*.segment")} for store in ("s1", "s3")}
    segment_names = held["s3"] - held["s1"]  # Each has a healthy source and a healthy target.
    cluster.processes["strace"] = inject_read_fault(cluster.processes["s1"].pid, HAS_TRIGGER)
    if "--lost" in sys.argv:
        cluster.kill("s3")
    else:
        run_binary("store", "drain", "s3", "--config", cluster.config_path, check=True)
    is_repaired = wait_until(lambda: count_unrepaired(cluster, segment_names) == 0, TIMEOUT_SECONDS)
    log(f"{count_unrepaired(cluster, segment_names)} of {len(segment_names)} segments were not copied:", describe_status(cluster.get_status("s0")))
    return not is_repaired


run_script(main)
