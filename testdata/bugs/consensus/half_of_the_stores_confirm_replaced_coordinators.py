#!/usr/bin/env python3
"""B7, W1: coordinators at new addresses take over while the former ones and half of the stores still run.

The three coordinators and s1 are paused. Three new coordinators start at other addresses, s0 restarts with those, and the operator
continues without the paused members. Those then resume. --no-trigger kills the former coordinators.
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
        cluster.kill(*cluster.coordinators)
    absent_names = ["s1", *cluster.coordinators]
    # s1 and a former coordinator are a majority of the voters, so a refusal without --unsafe is right.
    watermark = continue_without(cluster, absent_names, "s0", 0) or force_continuation(cluster, absent_names, "s0")
    cluster.send_signal(signal.SIGCONT, *cluster.coordinators, "s1")
    return check_watermark_fall(cluster, watermark, "s1", 12) or advance_watermark(cluster, 0, "s0") < watermark


run_script(main)
