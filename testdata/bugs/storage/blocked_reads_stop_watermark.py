#!/usr/bin/env python3
"""W9, W8: one of three stores has a disk whose reads block. The watermark stops at the tip, and status lists no error.

--no-trigger makes the reads fail with EIO instead of blocking. Requires strace.
"""
from harness import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 35))


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, close_interval=os.environ.get("CLOSE_INTERVAL", "300ms"), init_flags=["--segment-ledgers", 64])
    cluster.start()
    cluster.require_synced()
    advance_watermark(cluster, 2)
    name = max(cluster.directory.glob("s?/segments/*.segment"), key=lambda path: path.name[11:21]).parts[-3]
    cluster.processes["strace"] = inject_read_fault(cluster.processes[name].pid, HAS_TRIGGER)
    healthy_stores = [other for other in cluster.stores if other != name]
    watermark, advance_time, longest_stall, deadline = 0, time.time(), 0.0, time.time() + TIMEOUT_SECONDS
    while time.time() < deadline:
        status = require(cluster.get_status(*healthy_stores), "a healthy store reports the status")
        longest_stall = max(longest_stall, time.time() - advance_time)
        if status["watermark"] > watermark:
            watermark, advance_time = status["watermark"], time.time()
        time.sleep(0.5)
    log(f"longest stall {longest_stall:.0f} s; tip {cluster.get_tip()}:", describe_status(status))
    return longest_stall > 25


run_script(main)
