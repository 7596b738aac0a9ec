"""The disk of one of three stores blocks. Chunks wait without a timeout for the deep buckets that this store loads.

Promise: docs/guarantees.md: others take over from a store whose disk is blocked. docs/snapshots.md: another store loads a bucket if
the first fails. The brief: a paused node costs time only.
Trigger: the store's file system is frozen before the workers start. Each store is frozen in a cluster of its own, since the hang
depends on its buckets. Requires root.
Expected: each cluster syncs within 45 s, without a fallback to a whole snapshot.
Actual: the store sends keep-alives for a load that is blocked in a system call, and no other store races it.
"""
from mainjob_common import *

CHAIN = {"seed": 5, "ledgers": 8959, "accounts": 3000, "failed_tx_fraction": 0.1, "load": [[0, 2]]}
TIMEOUT_SECONDS = 45


def check_frozen_store(chain: Path, store_name: str) -> list[str]:
    cluster = ZonedCluster(f"frozen-{store_name}", chain, [chain / "archive"], "--workers", 4)
    disk = LoopDisk(cluster.directory / store_name, "1G")
    cluster.start_members()
    if HAS_TRIGGER:
        disk.freeze()
    seconds = cluster.measure_sync(TIMEOUT_SECONDS)
    log(f"seconds to synced with {store_name} frozen: {seconds}")
    violations = [] if seconds else [f"not synced after {TIMEOUT_SECONDS} s: {describe_status(cluster.get_status())}"]
    if fallback_count := cluster.sum_metric(r"\S*fallbacks\S*", *cluster.workers):
        violations.append(f"expected 0 fallbacks to a whole snapshot, actual {fallback_count:.0f}")
    disk.thaw()
    cluster.kill()
    return violations


def check() -> list[str]:
    chain = get_chain("light", CHAIN)
    for store_name in ("s0", "s1", "s2"):
        if violations := check_frozen_store(chain, store_name):
            return violations
    return []


run_script(check)
