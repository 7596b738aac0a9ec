"""W9, B5, B15: one store whose writes fail, and one killed worker, stop the watermark without end.

Every write of s2 fails, as on a disk that was remounted read-only (RLIMIT_FSIZE is 0). s0 has acknowledged segments
whose second replicas are still on their way to s1 when the worker is killed. Another worker starts. s0 and s1 are
healthy. Expected: the segments are copied to s1. --no-trigger kills s2 instead, and the node then syncs.
--restart-store kills no worker and delays no link: s1 is restarted during the sync. store_timeout is 5 s, to show
that no timeout ends the stall.
"""
import resource

from harness import *

OBSERVATION_SECONDS = 100


def count_segments(status, name):
    return next(store["segments"] for store in status["stores"] if store["name"] == name)


def main():
    cluster = NetworkCluster(worker_count=1, init_flags=["--store-timeout", "5s"])
    proxy = TcpProxy(cluster.get_port("s1-proxy"), cluster.get_port("s1"))
    cluster.extra_flags["s1"] = ["--advertise", cluster.get_address("s1-proxy")]
    cluster.start(*cluster.coordinators, *cluster.stores)
    require(cluster.wait_for_status(lambda status: len(status["stores"]) == 3, 30), "three stores join")
    if HAS_TRIGGER:
        resource.prlimit(cluster.processes["s2"].pid, resource.RLIMIT_FSIZE, (0, 0))
    else:
        cluster.kill("s2")
    restarts_store = "--restart-store" in sys.argv
    if restarts_store:
        cluster.kill("s1")
    else:
        proxy.is_blocked = True
    cluster.start("w0")
    require(cluster.wait_for_status(lambda status: count_segments(status, "s0") >= 4, 30, "s0"), "s0 acknowledges four segments")
    if restarts_store:
        cluster.start("s1")
    else:
        cluster.kill("w0")
        proxy.reset_connections()
        cluster.start("w1")
    start_time = time.time()
    is_synced = cluster.wait_for_status(lambda status: status["state"] == "synced", OBSERVATION_SECONDS, "s0")
    log(f"after {time.time() - start_time:.1f} s:", describe_status(cluster.get_status("s0")))
    if not is_synced:
        cluster.kill("s2")
        start_time = time.time()
        is_resumed = cluster.wait_for_status(lambda status: status["state"] == "synced", 30, "s0")
        log(f"{time.time() - start_time:.1f} s after s2 was stopped, synced is {bool(is_resumed)}")
    return not is_synced


run_script(main)
