"""D8, E4: `verify` counts the copies of one store twice if that has taken the address of a dead store.

Two stores hold two replicas. s1 stops and loses its disk, and its address then leads to s0, as that of a pod can.
Expected: `verify` exits 1, since each segment has one copy. --no-trigger leaves that address unused.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=2, worker_count=1)
    cluster.start()
    cluster.require_synced()
    cluster.kill("s1")
    cluster.wipe_disks("s1")
    if HAS_TRIGGER:
        TcpProxy(cluster.get_port("s1"), cluster.get_port("s0"))
    require(cluster.wait_for_status(lambda status: not status["stores"][1]["connected"], 30), "status lists s1 as absent")
    result = run_binary("verify", "--node", cluster.get_url("s0-query"))
    log("files:", len(list(cluster.directory.glob("s?/segments/*.segment"))), "verify exits", result.returncode, (result.stdout + result.stderr)[-400:])
    return result.returncode != 1 or "1 of 2 copies" not in result.stdout + result.stderr


run_script(main)
