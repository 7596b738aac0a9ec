"""B9, S3, S8: if the coordinator starts during a mirror outage, the sync does not halt, and status stops listing any error.

The only mirror answers 503 from watermark 2047 of 8191 on, and all processes are restarted. transient_timeout is 8 s.
Expected: the state is "halted" within 30 s of that timeout. The script waits for 50 s.
With --no-trigger only the worker is restarted. With "full", the script waits for up to 330 s.
"""
from harness import *

TRANSIENT_TIMEOUT_SECONDS = 8


def check_halt() -> bool:
    chain, is_down = Chain(seed=3, ledgers=8191, accounts=100, load=[[0, 1], [1, 1]]), threading.Event()

    def serve_file(handler: MirrorHandler, path: str) -> None:
        category, checkpoint = parse_path(path)
        if is_down.is_set() or category == "transactions" and checkpoint > 2047:
            return handler.send_status(503)
        handler.send_file(chain.read_file(path))

    flags = [*chain.all_hashes_flags, "--transient-timeout", f"{TRANSIENT_TIMEOUT_SECONDS}s"]
    cluster = MirrorCluster([Mirror(serve_file)], flags, worker_count=1).start()
    require(cluster.wait_for_status(lambda status: status["watermark"] == 2047, 60), "no watermark of 2047 within 60 s")
    names = list(cluster.processes) if HAS_TRIGGER else ["w0"]
    cluster.kill(*names)
    is_down.set()
    cluster.start(*names)
    start_time = time.monotonic()
    status = cluster.wait_for_status(lambda status: status["state"] == "halted", 330 if "full" in sys.argv else 50) or cluster.get_status()
    seconds = time.monotonic() - start_time
    require(status, "no status")
    log(f"{seconds:.0f} s after the restart:", describe_status(status), "resolved:", [error["message"][:60] for error in status["resolved_errors"]])
    return seconds > TRANSIENT_TIMEOUT_SECONDS + 30


run_script(check_halt)
