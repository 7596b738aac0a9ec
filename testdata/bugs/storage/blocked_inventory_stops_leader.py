#!/usr/bin/env python3
"""W8, D4: a new leader neither reports nor repairs while one store's inventory is blocked and one segment has no other copy.

Three stores and two replicas follow the tip. The reads of one store block, one of its segments loses its other copy,
and the coordinator restarts. --no-trigger makes the reads fail with EIO instead of blocking. Requires strace.
"""
from harness import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 35))


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, worker_count=1, close_interval="1s", init_flags=["--segment-ledgers", 64, "--store-timeout", "3s"])
    cluster.start()
    cluster.require_synced()
    advance_watermark(cluster, 2)
    name = max(cluster.directory.glob("s?/segments/*.segment"), key=lambda path: path.name[11:21]).parts[-3]
    segment_name = min((cluster.directory / name).glob("segments/*.segment")).name
    other_copy = next(path for path in cluster.directory.glob(f"s?/segments/{segment_name}") if path.parts[-3] != name)
    other_name = other_copy.parts[-3]
    cluster.kill("c0", other_name)
    cluster.processes["strace"] = inject_read_fault(cluster.processes[name].pid, HAS_TRIGGER)
    other_copy.unlink()
    cluster.start("c0", other_name)
    is_repaired = cluster.wait_for_status(lambda status: not status["unavailable_ranges"], TIMEOUT_SECONDS, other_name)
    log(f"blocked store {name}:", describe_status(cluster.query_store(other_name, "/v1/status")[1]))
    return not is_repaired


run_script(main)
