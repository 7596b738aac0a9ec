"""G4, W2: after `settings set network=none`, the node keeps stitching ledgers from the removed endpoint.

The help says "network=none stops following". --no-trigger restarts every process after the change, and the node then stops.
"""
from harness import *


def main():
    cluster = NetworkCluster(close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    advance_watermark(cluster, 5)
    require(cluster.run_admin("settings", "set", "network=none").returncode == 0, "the setting changes")
    if not HAS_TRIGGER:
        cluster.kill()
        cluster.start()
    time.sleep(5)
    before = require(cluster.wait_for_status(lambda status: True, 20), "status after the change")
    cluster.kill(leader := cluster.get_leader())
    cluster.start(leader)
    time.sleep(20)
    after = require(cluster.get_status(), "status 20 s later")
    log(f"following={after['following']}; watermark {before['watermark']} after 5 s, and {after['watermark']} after 25 s and a change of leader;",
                "leases:", list_leases(after))
    return after["watermark"] > before["watermark"]


run_script(main)
