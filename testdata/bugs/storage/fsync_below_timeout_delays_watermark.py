#!/usr/bin/env python3
"""D2, W9: a store whose fsync takes 2 s, which is below the timeout of 2.5 s, is not named in status and delays the watermark.

The network closes a ledger each second. strace replaces each fsync by the delay, so the load of the real disk cannot take it
above the timeout. --no-trigger delays the store that does not receive the tip. Needs strace.
"""
from harness import *
from slow_store_delays_watermark import MAX_LAG_LEDGERS, start_cluster_with_slow_store


def main() -> bool:
    cluster, healthy_name = start_cluster_with_slow_store(HAS_TRIGGER, "retval=0:delay_enter=2000ms")

    def has_unexplained_lag(status):
        return cluster.get_tip() - status["watermark"] > MAX_LAG_LEDGERS and not any(error["party"] == "local_disk" for error in status["errors"])

    status = cluster.wait_for_status(has_unexplained_lag, 42, healthy_name)
    require(cluster.is_running("tracer"), "strace is attached")
    log(f"tip {cluster.get_tip()}, status {describe_status(require(status or cluster.get_status(healthy_name), 'a store reports a status'))}")
    return bool(status)


run_script(main)
