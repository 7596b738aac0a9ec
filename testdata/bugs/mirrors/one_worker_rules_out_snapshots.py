"""B5, B14, S8: one worker that gets 404 for every transactions file keeps failing leases, and status never names it.

Four healthy workers sync from a healthy mirror, and the proxy of a fifth answers 404. Expected: status names that worker, or it
fails fewer than 100 leases. With --no-trigger the fifth worker is not started.
With "all", every file gets 404. That rules out the snapshots for all workers, and in some runs the worker is named.
"""
from harness import *

TIMEOUT_SECONDS, MAX_FAILURE_COUNT = 240, 10 if "all" in sys.argv else 100
FAILING_PREFIX = "" if "all" in sys.argv else "transactions/"


def check_sync() -> bool:
    chain = Chain(seed=3, ledgers=65535, accounts=100, load=[[0, 0.2], [1, 0.2]])

    def serve_file(handler: MirrorHandler, path: str) -> None:
        time.sleep(2 if path.startswith("transactions/") else 0)  # It limits the rate of each lease.
        handler.send_file(chain.read_file(path))

    mirror = Mirror(serve_file)
    cluster = MirrorCluster([mirror.proxied_url], chain.all_hashes_flags, worker_count=5 if HAS_TRIGGER else 4)
    cluster.set_proxy("w4", lambda handler, path: handler.send_status(404) if path.startswith(FAILING_PREFIX) else serve_file(handler, path))
    cluster.start()
    start_time, messages = time.monotonic(), set()

    def count_failures() -> int:
        return len(re.findall(r"lease ended.*worker=w4.*(?:bad_snapshot|no_good_copy)", cluster.read_log("c0")))

    def observe_status(status: dict) -> bool:
        messages.update(error["message"][:150] for error in status["errors"] + status["resolved_errors"])
        return status["state"] == "synced" or count_failures() >= MAX_FAILURE_COUNT

    status = cluster.wait_for_status(observe_status, TIMEOUT_SECONDS) or cluster.get_status()
    failure_count = count_failures()
    is_named = any("worker w4" in message for message in messages)
    log(f"{status['state']} after {time.monotonic() - start_time:.0f} s; w4 failed {failure_count} leases "
                f"and is named: {is_named}; errors: {sorted(messages)[:2]}")
    return failure_count >= MAX_FAILURE_COUNT and not is_named


run_script(check_sync)
