"""K2 (B7, W1): a cold start beside a healthy endpoint that lags lowers the watermark.

s2 is down while the watermark advances. The catalog and s0 then lose their disks, and s1 is absent.
The endpoint restarts about 12 s behind, and calls itself healthy. --no-trigger leaves the endpoint current.
"""
from harness import *


def main():
    cluster = NetworkCluster(coordinator_count=1, close_interval="500ms")
    cluster.start()
    cluster.require_synced()
    cluster.kill("s2")
    watermark = advance_watermark(cluster, 24)
    cluster.kill()
    cluster.wipe_disks("c0", "s0")
    if HAS_TRIGGER:
        arguments = cluster.processes["network"].args[1:]
        cluster.kill("network")
        cluster.spawn("network", arguments)  # It resumes at its last checkpoint.
        require(wait_until(lambda: send_json_request(cluster.get_url("network") + "/")[0], 30), "the network listens")
        require(cluster.get_tip() < watermark - 10, "the endpoint lags")
    log("tip of the endpoint:", cluster.get_tip())
    cluster.start("c0", "s0", "s2", *cluster.workers)
    return check_watermark_fall(cluster, watermark, "s2", timeout_seconds=100)


run_script(main)
