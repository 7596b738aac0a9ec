"""K22, second case (B5, W5, W9): the leader fails while a restarted coordinator rejoins, and no leader follows.

Two of three coordinators run, with intact disks. --no-trigger waits 5 s between the restart and the failure.
"""
from harness import *


def main():
    cluster = NetworkCluster(close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    time.sleep(4)
    leader = cluster.get_leader()
    restarted = next(name for name in cluster.coordinators if name != leader)
    cluster.kill(restarted)
    cluster.start(restarted)
    if HAS_TRIGGER:
        require(wait_until(lambda: send_request(cluster.get_url(restarted))[0], 20, 0.001), f"{restarted} listens")
    else:
        time.sleep(5)
    cluster.kill(leader)
    start_time = time.time()
    status = cluster.wait_for_status(lambda status: True, 40)
    log(f"after {time.time() - start_time:.1f} s:", f"leader {status['leader']}" if status else cluster.query_store("s0", "/v1/status"))
    return not status


run_script(main)
