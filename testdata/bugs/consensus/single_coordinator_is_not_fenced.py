#!/usr/bin/env python3
"""B7, W1: the only coordinator is replaced while its machine is paused, and then reports a stale watermark.

c0 and s2 share a machine, which is paused. A coordinator with an empty directory starts at another address, the other
processes restart with that address, and the operator continues without the paused members. The machine then resumes.
--no-trigger kills c0 instead of resuming it.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, worker_count=1, close_interval="100ms")
    cluster.start()
    cluster.require_synced()
    cluster.send_signal(signal.SIGSTOP, "c0", "s2")
    cluster.kill("s0", "s1", "w0")
    cluster.config_path.write_text(cluster.config_path.read_text().replace(cluster.get_address("c0"), cluster.get_address("c00")))
    cluster.start("c00")
    cluster.start("s0", "s1", "w0")
    watermark = require(continue_without(cluster, ["s2", "c0"], "s0", 0), "the node continues")
    if not HAS_TRIGGER:
        cluster.kill("c0")
    cluster.send_signal(signal.SIGCONT, "c0", "s2")
    time.sleep(5)
    return check_watermark_fall(cluster, watermark, "s2", 8) or advance_watermark(cluster, 0, "s0") < watermark


run_script(main)
