"""The only store and two of three coordinators return with empty disks. The cold start must wait for the third, which has the record.

With --no-trigger the third coordinator starts first.
"""
from harness import *

DELAY_SECONDS = 4


def check() -> list[str]:
    cluster = NetworkCluster(store_count=1)
    previous_watermark = cluster.start().require_synced()["watermark"]
    time.sleep(2)
    cluster.kill()
    cluster.wipe_disks("s0", "c0", "c1")
    if not HAS_TRIGGER:
        cluster.start("c2")
        time.sleep(1)
    cluster.start("s0", "c0", "c1")
    time.sleep(DELAY_SECONDS)
    status = cluster.get_status("s0")
    cluster.start("c2")
    time.sleep(5)
    status = status or cluster.wait_for_status(lambda status: True, 20)
    log(describe_status(status))
    violations = []
    if status and status["watermark"] < previous_watermark:
        violations.append(f"the watermark fell from {previous_watermark} to {status['watermark']}")
    if not cluster.is_running("c2"):
        violations.append(f"c2 exited with {cluster.processes['c2'].poll()}: {get_last_lines(cluster.read_log('c2'), 1)}")
    return violations


run_script(check)
