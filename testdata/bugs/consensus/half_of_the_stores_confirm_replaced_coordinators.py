#!/usr/bin/env python3
"""B7, W1: coordinators at new addresses take over without --reform, while the former ones and half of the stores still run.

The three coordinators and s1 are paused. Three new coordinators start at other addresses, s0 restarts with those, s1 is drained,
and the watermark advances. The paused processes then resume. --no-trigger kills the former coordinators, and passes --reform.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(store_count=2, worker_count=1, close_interval="200ms")
    cluster.start()
    cluster.require_synced()
    time.sleep(4)  # Every coordinator is a voter by then.
    cluster.send_signal(signal.SIGSTOP, *cluster.coordinators, "s1")
    cluster.kill("s0", "w0")
    replacements = ["c00", "c01", "c02"]
    for former, replacement in zip(cluster.coordinators, replacements):
        cluster.config_path.write_text(cluster.config_path.read_text().replace(cluster.get_address(former), cluster.get_address(replacement)))
    cluster.start(*replacements, "s0", "w0")
    time.sleep(4)
    if not HAS_TRIGGER:
        cluster.kill(*cluster.coordinators, "c02")
        cluster.start("c02", flags=["--reform"])
    require(cluster.run_admin("store", "drain", "s1").returncode in (0, 4), "the drain of s1 is complete or pending")
    if not cluster.wait_for_status(lambda status: True, 10, "s0"):
        require(HAS_TRIGGER and "--reform" in str(cluster.query_store("s0", "/v1/status")), "the new leader reports, or asks for --reform")
        return False
    require(cluster.run_admin("settings", "set", "replicas=1").returncode == 0, "replicas is lowered")
    watermark = advance_watermark(cluster, 20, "s0")
    cluster.send_signal(signal.SIGCONT, *cluster.coordinators, "s1")
    return check_watermark_fall(cluster, watermark, "s1", 12)


run_script(main)
