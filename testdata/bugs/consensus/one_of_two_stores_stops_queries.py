#!/usr/bin/env python3
"""G1: with three coordinators, two stores and two replicas, status, RPC and /readyz fail while one store is stopped.

--no-trigger runs three stores, and also stops one.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(store_count=2 if HAS_TRIGGER else 3, worker_count=1)
    cluster.start()
    require(cluster.require_synced()["replicas"] == 2, "the node has 2 replicas")
    cluster.send_signal(signal.SIGTERM, "s1")
    cluster.processes["s1"].wait(20)
    time.sleep(3)
    paths = ("/v1/status", "/readyz", "/archive/.well-known/stellar-history.json")
    status_codes = {path: cluster.query_store("s0", path, timeout_seconds=12)[0] for path in paths}
    reply = call_rpc(cluster.get_url("s0-query") + "/rpc", "getLatestLedger")
    log(status_codes, "getLatestLedger:", str(reply)[:200])
    return set(status_codes.values()) != {200}


run_script(main)
