"""G7: coordinators with old directories exit when a paused leader continues just after they have resumed.

--no-trigger keeps their directories current.
"""
from harness import *


def main():
    cluster = NetworkCluster(close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    time.sleep(2)
    leader = cluster.get_leader()
    followers = [name for name in cluster.coordinators if name != leader]
    for name in followers:
        cluster.send_signal(signal.SIGSTOP, name)
        cluster.save_disks(name)
        cluster.send_signal(signal.SIGCONT, name)
    watermark = advance_watermark(cluster, 10)
    cluster.send_signal(signal.SIGSTOP, leader)
    cluster.kill(*followers)
    if HAS_TRIGGER:
        cluster.restore_disks(*followers)
    cluster.start(*followers)
    time.sleep(1.3)  # They resume after 1 s, and elect a leader 0.7 s later at the earliest.
    cluster.send_signal(signal.SIGCONT, leader)
    has_exited = wait_until(lambda: not all(map(cluster.is_running, followers)), 4)
    log("a coordinator has exited:", bool(has_exited))
    return has_exited or advance_watermark(cluster, 1) <= watermark


run_script(main)
