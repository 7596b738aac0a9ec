"""D8, E4: `verify` counts the copies of one store twice if that has taken the address of a dead store.

Two stores hold two replicas. Both stop, s1 loses its disk, and s0 restarts at the former address of s1, as pods can.
Expected: `verify` exits 1, since each segment has one copy. --no-trigger restarts s0 at its own address.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=3, store_count=2, worker_count=1)
    cluster.start()
    cluster.require_synced()
    time.sleep(4)  # every coordinator has joined by then, as status with one of two stores requires
    cluster.kill("s0", "s1")
    cluster.wipe_disks("s1")
    if HAS_TRIGGER:
        cluster.ports["s0"] = cluster.ports["s1"]
    cluster.start("s0")
    require(cluster.wait_for_status(lambda status: status["state"] == "synced" and status["stores"][0]["connected"], 30), "s0 returns")
    result = run_binary("verify", "--node", cluster.get_url("s0-query"))
    log("files:", len(list(cluster.directory.glob("s?/segments/*.segment"))), "verify exits", result.returncode, (result.stdout + result.stderr)[-400:])
    return result.returncode == 0


run_script(main)
