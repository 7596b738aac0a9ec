#!/usr/bin/env python3
"""A drain that needs no copy is refused for lack of space.

Two stores with two replicas, on disks that are 55% full, shrink to one: `settings set replicas=1`, and then `store drain`.
The remaining store already has every segment. Expected: the drain is accepted. With --no-trigger the disks are mostly empty.
"""
from harness import *

CHAIN = {"seed": 9, "ledgers": 100_000, "accounts": 300, "failed_tx_fraction": 0.1, "load": [[0, 0.2]]}


def check_drain() -> list[str]:
    mount_tmpfs(WORK_DIRECTORY / "sources", "500m")
    cluster = QueryCluster(write_chain(CHAIN, WORK_DIRECTORY / "sources/chain"), store_count=2, close_interval="500ms", thread_count=2)
    for name in cluster.stores:
        mount_tmpfs(cluster.directory / name, "400m")
    cluster.start().require_synced(150)
    for name in cluster.stores if HAS_TRIGGER else []:
        size_bytes = int(shutil.disk_usage(cluster.directory / name).used / 0.55)
        subprocess.run(["mount", "-o", f"remount,size={size_bytes}", cluster.directory / name], check=True)
    time.sleep(3)
    status = cluster.require_synced()
    log("stored and free MiB:", [(store["name"], store["stored_bytes"] >> 20, store["free_bytes"] >> 20) for store in status["stores"]])
    # Slow reads stand for large stores, whose reread before the deletion of the surplus copies takes hours.
    for name in cluster.stores:
        spawn_process(["strace", "-f", "-qq", "-o", os.devnull, "-p", cluster.processes[name].pid, "-e", "trace=pread64",
                       "-e", "inject=pread64:delay_enter=200ms"])
    time.sleep(2)
    require(cluster.run_admin("settings", "set", "replicas=1").returncode == 0, "replicas is lowered")
    result = cluster.run_admin("store", "drain", "store-1")
    return [f"the drain exits {result.returncode}: {result.stderr.strip()}"] if result.returncode else []


run_script(check_drain)
