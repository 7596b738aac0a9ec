"""W5, W9, B5: a leader that the stores and workers cannot reach is never replaced, and the node stops.

The internal port of the leading coordinator stops forwarding, while its etcd port works. Expected: another
coordinator leads within about 3 s. --no-trigger blocks both of its ports, and another one then leads.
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
    for proxy in proxies[leader][:1 if HAS_TRIGGER else 2]:
        proxy.is_blocked = True
    start_time = time.time()
    log(f"leader {leader}, watermark {watermark}; blocked: {'its internal port' if HAS_TRIGGER else 'both of its ports'}")
    status = cluster.wait_for_status(lambda status: status["watermark"] > watermark + 10, OBSERVATION_SECONDS)
    if status:
        log(f"after {time.time() - start_time:.1f} s: leader {status['leader']}, watermark {status['watermark']}")
        return False
    log(f"after {time.time() - start_time:.1f} s:", cluster.query_store("s0", "/v1/status"))
    for proxy in proxies[leader]:
        proxy.is_blocked = False
    status = require(cluster.wait_for_status(lambda status: True, 20), "status after the partition has ended")
    log(f"after the partition: leader {status['leader']}, epoch {status['epoch']}")
    return True


run_script(main)
