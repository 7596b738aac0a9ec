"""W5, W9, B5: a leader that the stores and workers cannot reach is never replaced, and the node stops.

The port of the leading coordinator stops forwarding, while the connections that it opens still work. Expected: another
coordinator leads within about 3 s. --no-trigger also pauses the leader, and another one then leads.
"""
from harness import *

OBSERVATION_SECONDS = 45


def main():
    cluster = NetworkCluster(close_interval="200ms")
    proxies = add_coordinator_proxies(cluster)
    cluster.start()
    cluster.require_synced()
    time.sleep(4)  # every coordinator is a voter by then
    leader = cluster.get_leader()
    watermark = require(cluster.get_status(), "status before the fault")["watermark"]
    proxies[leader].is_blocked = True
    if not HAS_TRIGGER:
        cluster.send_signal(signal.SIGSTOP, leader)
    start_time = time.time()
    log(f"leader {leader}, watermark {watermark}")
    status = cluster.wait_for_status(lambda status: status["watermark"] > watermark + 10, OBSERVATION_SECONDS)
    if status:
        log(f"after {time.time() - start_time:.1f} s: leader {status['leader']}, watermark {status['watermark']}")
        return False
    log(f"after {time.time() - start_time:.1f} s:", cluster.query_store("s0", "/v1/status"))
    proxies[leader].is_blocked = False
    status = require(cluster.wait_for_status(lambda status: True, 20), "status after the partition has ended")
    log(f"after the partition: leader {status['leader']}, epoch {status['epoch']}")
    return True


run_script(main)
