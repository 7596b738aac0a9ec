"""S8: while a worker's disk keeps failing, status lists each of its failed leases as another error, and then as resolved.

Every write of w1 beyond 2,000 bytes of a file fails with EFBIG. A slow mirror keeps work available for it.
Expected: no resolved error names the failure while it lasts. With --no-trigger w1 has no limit.
"""
import resource

from harness import *

OBSERVATION_SECONDS = 45


def check_errors() -> bool:
    chain = Chain(seed=3, ledgers=16383, accounts=2000, load=[[0, 1], [1, 1]])

    def serve_file(handler: MirrorHandler, path: str) -> None:
        time.sleep(2 if path.startswith("transactions/") else 0)
        handler.send_file(chain.read_file(path))

    cluster = MirrorCluster([Mirror(serve_file).url + "#max_concurrency=2"], chain.all_hashes_flags, worker_count=1).start()
    require(cluster.wait_for_status(lambda status: status["watermark"] > 0, 60), "no watermark within 60 s")
    cluster.start("w1")  # Its chunk starts from a snapshot, whose buckets it must write.
    if HAS_TRIGGER:
        resource.prlimit(cluster.processes["w1"].pid, resource.RLIMIT_FSIZE, (2000, 2000))
    time.sleep(OBSERVATION_SECONDS)
    status = cluster.wait_for_status(lambda status: True, 10)
    require(status and status["state"] == "syncing", f"expected the state syncing, actual {describe_status(status)}")
    present_count, resolved_count = (sum("file too large" in error["message"] for error in status[key]) for key in ("errors", "resolved_errors"))
    require(present_count or not HAS_TRIGGER, "no error names the failing write")
    log(f"{present_count} errors and {resolved_count} resolved errors name the failing write")
    return resolved_count > 0


run_script(check_errors)
