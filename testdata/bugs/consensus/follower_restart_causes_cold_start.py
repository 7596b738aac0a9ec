#!/usr/bin/env python3
"""W9, G7: with one coordinator and one store down, a restart of the follower stops the node until an operator drains the store.

The leading process runs throughout. --no-trigger does not restart the follower.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(worker_count=1, close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    time.sleep(4)  # every coordinator is a voter by then
    leader = cluster.get_leader()
    stopped, follower = [name for name in cluster.coordinators if name != leader]
    cluster.kill(stopped, "s2")
    watermark = advance_watermark(cluster, 10, "s0")
    if HAS_TRIGGER:
        cluster.kill(follower)
        time.sleep(3)
        cluster.start(follower)
    if cluster.wait_for_status(lambda status: status["watermark"] > watermark + 30, 30, "s0"):
        return False
    log(cluster.query_store("s0", "/v1/status"))
    return True


run_script(main)
