#!/usr/bin/env python3
"""Q1, W8: segments move to an added store whose internal port no peer reaches. They then give 503 in the state `synced`, without an error.

One store with one replica gains a second, which advertises a closed port, as behind a firewall.
--no-trigger advertises its open port.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1, init_flags=["--segment-ledgers", 64, "--replicas", 1])
    cluster.start()
    cluster.require_synced()
    cluster.extra_flags["s1"] = ["--advertise", cluster.get_address("closed" if HAS_TRIGGER else "s1")]
    cluster.add_store("s1")
    cluster.wait_for_status(lambda status: status["stores"][-1]["name"] == "s1" and status["stores"][-1]["segments"] >= 8, 15, "s0")
    time.sleep(5)
    status_codes = [cluster.query_store("s0", f"/v1/ledgers/{ledger}")[0] for ledger in range(5, 2048, 64)]
    status = require(cluster.get_status("s0"), "s0 reports the status")
    log(f"{status_codes.count(503)} of {len(status_codes)} ledgers give 503; /readyz {cluster.query_store('s0', '/readyz')[0]}:", describe_status(status))
    return 503 in status_codes and not status["unavailable_ranges"] and not status["errors"]


run_script(main)
