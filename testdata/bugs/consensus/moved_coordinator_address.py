#!/usr/bin/env python3
"""B7, W1: a coordinator's address moves to a new process while the former one runs, so two lead.

A proxy stands for the host name: new connections reach c00, and existing ones stay with c0. s0 and w0 restart,
and the operator tries to continue without s1 and s2. --unsafe then forces their removal. --no-trigger then kills c0.
Expected: no lower watermark, and c00 leads once c0 has ended.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, worker_count=1, close_interval="200ms")
    proxy = add_coordinator_proxies(cluster)["c0"]
    cluster.start()
    cluster.require_synced()
    require(cluster.wait_for_status(lambda status: True, 20, "s1"), "s1 has a connection for status")
    watermark = advance_watermark(cluster, 0)
    cluster.kill("s0", "w0")
    proxy.target_port = cluster.get_port("c00-listen")
    cluster.start("c00", flags=["--internal-listen", cluster.get_address("c00-listen")])
    cluster.start("s0", "w0")
    watermark = continue_without(cluster, ["s1", "s2"], "s0", watermark)
    if "--unsafe" in sys.argv:
        cluster.run_admin("member", "remove", "--lost", "--unsafe", "s1", "s2")
        watermark = max(watermark, continue_without(cluster, ["s1", "s2"], "s0", watermark))
    if not HAS_TRIGGER:
        cluster.kill("c0")
    if check_watermark_fall(cluster, watermark, "s1", 12):
        return True
    cluster.kill("c0")
    return advance_watermark(cluster, 0, "s0") < watermark


run_script(main)
