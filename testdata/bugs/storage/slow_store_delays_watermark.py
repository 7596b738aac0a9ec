#!/usr/bin/env python3
"""D2, B17, W9: one of three stores with a slow fsync makes the watermark fall behind the tip without a bound, and status names no disk.

replicas=2, so the two other stores suffice. Each fsync of a store that receives the tip takes FSYNC_DELAY_MS, which exceeds the
documented 2.5 s. Expected: a lag of at most MAX_LAG_LEDGERS. --no-trigger delays the store that does not receive the tip. Needs strace.
"""
from harness import *

FSYNC_DELAY_MS = int(os.environ.get("FSYNC_DELAY_MS", 3500))
CLOSE_INTERVAL = os.environ.get("CLOSE_INTERVAL", "1s")
DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 40))
MAX_LAG_LEDGERS = 12  # that of /readyz


def start_cluster_with_slow_store(is_triggered: bool, injection: str):
    """Returns the cluster, whose process "tracer" applies injection to each fsync of one store, and the name of another store."""
    cluster = NetworkCluster(coordinator_count=1, store_count=3, worker_count=2, close_interval=CLOSE_INTERVAL)
    cluster.start()
    require(cluster.wait_for_status(lambda status: status["watermark"] > PUBLIC_CHAIN["ledgers"] + 3, 60), "the node follows the tip")
    names = sorted(cluster.stores, key=lambda name: max(path.name for path in (cluster.directory / name).glob("segments/*.segment")))
    slow_name, healthy_name = names[-1 if is_triggered else 0], names[1]
    cluster.processes["tracer"] = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e",
                                                    f"inject=fsync,fdatasync:{injection}", "-p", str(cluster.processes[slow_name].pid)])
    return cluster, healthy_name


def main() -> bool:
    cluster, healthy_name = start_cluster_with_slow_store(HAS_TRIGGER, f"delay_enter={FSYNC_DELAY_MS}ms")
    for _ in range(10):
        time.sleep(DURATION_SECONDS / 10)
        status = require(cluster.get_status(healthy_name), f"{healthy_name} reports a status")
        lag_ledgers = cluster.get_tip() - status["watermark"]
        log(f"lag {lag_ledgers}, state {status['state']}, /readyz {cluster.query_store(healthy_name, '/readyz')[0]}, errors {status['errors']}")
    require(cluster.is_running("tracer"), "strace is attached")
    return lag_ledgers > MAX_LAG_LEDGERS


if __name__ == "__main__":
    run_script(main)
