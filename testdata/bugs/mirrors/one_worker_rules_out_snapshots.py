"""B5, B14, S8: one worker that gets 404 for every file rules out the snapshots for all workers, and status never names it.

Four healthy workers sync from a healthy mirror, and the proxy of a fifth answers 404. Expected: status names that worker, or it
fails fewer than 10 leases. With --no-trigger the fifth worker is not started.
With "transactions", only those files get 404.
"""
from common import *

TIMEOUT_SECONDS = 240
FAILING_PREFIX = "transactions/" if "transactions" in sys.argv else ""


def check_sync() -> bool:
    chain = Chain(seed=3, ledgers=65535, accounts=100, load=[[0, 0.2], [1, 0.2]])

    def serve_file(handler: MirrorHandler, path: str) -> None:
        time.sleep(2 if path.startswith("transactions/") else 0)  # It limits the rate of each lease.
        handler.send_file(chain.read_file(path))

    mirror = Mirror(serve_file)
    cluster = Cluster([mirror.proxied_url], chain.all_hashes_flags, worker_count=5 if HAS_TRIGGER else 4)
    cluster.set_proxy("w4", lambda handler, path: handler.send_status(404) if path.startswith(FAILING_PREFIX) else serve_file(handler, path))
    cluster.start_processes()
    start_time, messages = time.monotonic(), set()

    def observe_status(status: dict) -> bool:
        messages.update(error["message"][:150] for error in status["errors"] + status["resolved_errors"])
        return status["state"] == "synced"

    status = cluster.wait_until(observe_status, TIMEOUT_SECONDS) or cluster.get_status()
    failure_count = len(re.findall(r"lease ended.*worker=w4.*(?:bad_snapshot|no_good_copy)", cluster.read_log("c0")))
    is_named = any("worker w4" in message for message in messages)
    log_message(f"{status['state']} after {time.monotonic() - start_time:.0f} s; w4 failed {failure_count} leases "
                f"and is named: {is_named}; errors: {sorted(messages)[:2]}")
    return failure_count >= 10 and not is_named


run_script(check_sync)
