#!/usr/bin/env python3
"""Status says that the node survives a zone's loss although one of the other two zones lacks the space to restore the copies.

Three zones have one store each, and two replicas, so each remaining store needs every segment. store-0 has a small disk,
and store-1 has a large disk. Expected: survives_loss is false for zone-2, or the copies are restored after store_timeout.
With --no-trigger all disks are as small as that of store-0.
"""
from harness import *

CHAIN = {"seed": 9, "ledgers": 150_000, "accounts": 300, "failed_tx_fraction": 0.1, "load": [[0, 0.2]]}


def check_survival() -> list[str]:
    mount_tmpfs(WORK_DIRECTORY / "sources", "500m")
    chain = write_chain(CHAIN, WORK_DIRECTORY / "sources/chain")
    cluster = QueryCluster(chain, coordinator_count=3, store_count=3, close_interval="500ms",
                           coordinator_flags=["--store-timeout", "5s"], thread_count=2)
    for name in cluster.stores:
        mount_tmpfs(cluster.directory / name, "400m")
    for name in cluster.stores + cluster.coordinators:
        cluster.extra_flags[name] = ["--zone", f"zone-{name[-1]}"]
    cluster.start().require_synced(150)
    for name in cluster.stores[:1] if HAS_TRIGGER else cluster.stores:
        size_bytes = int(shutil.disk_usage(cluster.directory / name).used / 0.75)
        subprocess.run(["mount", "-o", f"remount,size={size_bytes}", cluster.directory / name], check=True)
    time.sleep(20)  # Any moves end.
    status = cluster.require_synced()
    log("stored and free MiB:", [(store["name"], store["stored_bytes"] >> 20, store["free_bytes"] >> 20) for store in status["stores"]])
    zone = next(zone for zone in status["zones"] if zone["name"] == "zone-2")
    log(zone)
    if not zone["survives_loss"]:
        return []
    cluster.kill("store-2", "coordinator-2")
    require(cluster.wait_for_status(lambda status: status["progress"].get("segments_under_replicated"), 20), "the loss is noticed")
    if cluster.wait_until_synced(45):
        return []
    return [f"survives_loss was true, but the copies are not restored: {describe_status(cluster.get_status())}"]


run_script(check_survival)
