#!/usr/bin/env python3
"""A new store that cannot write identity.json keeps reconnecting, and status does not name its disk.

The file size limit of one of three stores is 0 before it receives its settings. Expected: the node syncs, every status
blames that disk, also after the minute for which a store reports one error, and the store joins and loses the error once the limit
is lifted. With --no-trigger there is no limit.
"""
import resource

from harness import *


def check_store() -> bool:
    cluster = Cluster("cluster", *get_source_flags(generate_chain(ledger_count=1023)), store_count=3).start("store-2")
    process_id = cluster.processes["store-2"].pid
    require(wait_until(lambda: "serving queries" in cluster.processes["store-2"].log_path.read_text(), 30), "store-2 has not started")
    if HAS_TRIGGER:
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    cluster.start(*(name for name in cluster.list_nodes() if name != "store-2")).require_synced()

    def is_blamed(status: Status) -> bool:
        return any(error["party"] == "local_disk" and error["source"] == "store-2" for error in status["errors"])

    blame_count = 0
    for _ in range(20):
        status = cluster.get_status()
        blame_count += is_blamed(status)
        time.sleep(0.2)
    disconnect_count = cluster.processes["coordinator-0"].log_path.read_text().count("store disconnected")
    log(f"{blame_count} of 20 statuses blame the disk, {disconnect_count} disconnections;", describe_status(status))
    if HAS_TRIGGER and (status := cluster.wait_for_status(lambda status: not is_blamed(status), 70)):
        log("the error ended before its cause:", describe_status(status))
        return True
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    has_joined = wait_until(lambda: send_request(cluster.get_url("store-2", "query") + "/v1/ledgers/1023")[0] == 200, 30)
    log(f"store-2 serves the last ledger: {bool(has_joined)}")
    is_resolved = cluster.wait_for_status(lambda status: not is_blamed(status), 75)
    return blame_count != (20 if HAS_TRIGGER else 0) or disconnect_count > 3 or not has_joined or not is_resolved


run_script(check_store)
