#!/usr/bin/env python3
"""B7, W1: a coordinator's address moves to a new process while the former one runs, so two lead without --reform.

A proxy stands for the host name: new connections reach c00, and existing ones stay with c0. s0 and w0 restart,
s1 and s2 are drained as disconnected, and the watermark advances. --no-trigger then kills c0.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, worker_count=1, close_interval="200ms")
    proxy = add_coordinator_proxies(cluster)["c0"][0]
    cluster.start()
    cluster.require_synced()
    require(cluster.wait_for_status(lambda status: True, 20, "s1"), "s1 has a connection for status")
    cluster.kill("s0", "w0")
    proxy.target_port = cluster.get_port("c00-listen")
    cluster.start("c00", flags=["--internal-listen", cluster.get_address("c00-listen")])
    cluster.start("s0", "w0")
    require(wait_until(lambda: "1 of 3" in str(cluster.query_store("s0", "/v1/status")), 30), "c00 has heard only s0")
    for name in ("s1", "s2"):
        require(cluster.run_admin("store", "drain", "--discard-last-copies", name).returncode in (0, 4), f"the drain of {name} is complete or pending")
    require(wait_until(lambda: cluster.run_admin("settings", "set", "replicas=1").returncode == 0, 20, 1), "replicas is lowered")
    watermark = advance_watermark(cluster, 20, "s0")
    if not HAS_TRIGGER:
        cluster.kill("c0")
    return check_watermark_fall(cluster, watermark, "s1", 12)


run_script(main)
