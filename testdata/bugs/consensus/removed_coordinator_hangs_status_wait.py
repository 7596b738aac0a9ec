#!/usr/bin/env python3
"""On a node with two zones, `status --wait` never returns once a coordinator is removed as docs/operations.md says ("stop it").

The node is synced, has all replicas and three working voters. The risk that status names also exists while the coordinator
runs, and the wait then ignores it. Expected: exit code 0. With --no-trigger the coordinator keeps running.
"""
from harness import *

FORGET_SECONDS = 30


def check_wait() -> list[str]:
    cluster = StorageCluster(generate_chain(ledger_count=1023), store_count=4, coordinator_count=3)
    for name, zone in zip(cluster.stores + cluster.coordinators, "aabb" + "aab"):
        cluster.extra_flags[name] = ["--zone", zone]
    cluster.start().require_synced()
    require(run_binary("status", "--wait", "--timeout", "20s", "--node", cluster.url).returncode == 0, "the wait ends on the intact node")
    if HAS_TRIGGER:
        cluster.stop("c0" if cluster.get_leader() == "c1" else "c1")
    time.sleep(FORGET_SECONDS + 5)
    result = run_binary("status", "--wait", "--timeout", "20s", "--node", cluster.url)
    status = cluster.require_synced()
    log("voters:", status["voters"], "coordinators:", status["coordinators"], "restart_risks:", status.get("restart_risks"))
    return [f"status --wait exits {result.returncode}: {get_last_lines(result.stderr, 1)}"] if result.returncode else []


run_script(check_wait)
