#!/usr/bin/env python3
"""New processes take the names of a cut-off majority without --unsafe, if the newest heard record predates the vote of one of them.

Promise: no stale watermark. A majority that moves to new addresses with empty disks needs --unsafe.
Trigger: of four stores, a voter stops, and the fourth store takes its vote. That store and another voter are then paused, as in a
partition, and processes with their names start at new addresses on empty disks. The coordinator and the third voter lose their disks,
and the first voter returns. The two sides then change places. --no-trigger keeps the coordinator's disk.
Expected: the new side refuses without --unsafe, or the paused stores report no lower watermark.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=4, worker_count=1, close_interval="200ms")
    cluster.start().require_synced()

    def list_voters() -> list[str]:
        return [voter.split()[-1] for voter in cluster.get_status().get("voters", [])]

    time.sleep(3)
    require_within(lambda: len(set(list_voters()) & set(cluster.stores)) == 3, "three stores vote")
    outdated, emptied, paused_voter = list_voters()
    (promoted,) = set(cluster.stores) - {outdated, emptied, paused_voter}
    paused = [paused_voter, promoted]
    cluster.kill(outdated)
    require_within(lambda: promoted in list_voters(), f"{promoted} takes the vote of {outdated}")
    watermark = advance_watermark(cluster, 5)
    cluster.send_signal(signal.SIGSTOP, *paused)
    cluster.kill("c0", emptied, "w0")
    cluster.wipe_disks(emptied, *(["c0"] if HAS_TRIGGER else []))
    successors = [f"{name}-new" for name in paused]
    for name, successor in zip(paused, successors):
        cluster.start(successor, flags=["--name", name])
    cluster.start("c0", emptied, outdated, "w0")
    if not cluster.wait_for_status(lambda status: True, 30, outdated):
        log("the new side refuses:", cluster.query_store(outdated, "/v1/status"))
        return False
    watermark = advance_watermark(cluster, 20, outdated)
    cluster.send_signal(signal.SIGSTOP, "c0", "w0", emptied, outdated, *successors)
    cluster.send_signal(signal.SIGCONT, *paused)

    def get_latest_ledger() -> int | None:
        reply = cluster.query_store(promoted, "/rpc", {"jsonrpc": "2.0", "id": 1, "method": "getLatestLedger"}, 12)[1]
        return reply["result"]["sequence"] if isinstance(reply, dict) and "result" in reply else None

    latest = wait_until(get_latest_ledger, 20)
    log(f"watermark: {watermark} on the new side, then {latest} at {promoted}")
    return latest is not None and latest < watermark


run_script(main)
