"""S5, B14: after a repair, the healthy worker's retry is cancelled again and again for a copy that fetched only a header file.

A transactions file is missing, and the sync halts. After the repair the mirror takes 8 s to answer for that file.
The proxy of w1 answers 502 for transactions files only. Expected: the watermark passes the file within 60 s.
With --no-trigger that proxy forwards every file. With "all" it answers 502 for every file.
With "default", transient_timeout keeps its default instead of 10 s.
"""
from harness import *

FAILING_PREFIX = "" if "all" in sys.argv else "transactions/"
TIMEOUT_SECONDS = 60


def check_resumption() -> bool:
    chain = Chain(seed=9, ledgers=1023, accounts=100, load=[[0, 1], [1, 1]])
    missing_path, is_repaired = get_checkpoint_path("transactions", 575), threading.Event()

    def serve_file(handler: MirrorHandler, path: str) -> None:
        if path == missing_path:
            if not is_repaired.is_set():
                return handler.send_status(404)
            time.sleep(8)
        handler.send_file(chain.read_file(path))

    def serve_proxy(handler: MirrorHandler, path: str) -> None:
        if HAS_TRIGGER and is_repaired.is_set() and path.startswith(FAILING_PREFIX):
            return handler.send_status(502)
        serve_file(handler, path)

    flags = [*chain.all_hashes_flags, *([] if "default" in sys.argv else ["--transient-timeout", "10s"])]
    cluster = MirrorCluster([Mirror(serve_file).proxied_url], flags, worker_count=2)
    cluster.set_proxy("w1", serve_proxy)
    cluster.start()
    halted = cluster.wait_for_status(lambda status: status["state"] == "halted" and status["halt"]["settled"], 60)
    require(halted, f"no halt: {describe_status(cluster.get_status())}")
    is_repaired.set()
    start_time, log_offset = time.monotonic(), len(cluster.read_log("c0"))
    status = cluster.wait_for_status(lambda status: status["watermark"] > halted["watermark"], TIMEOUT_SECONDS)
    cancel_count = len(re.findall(r"worker=w0.*cancel=true", cluster.read_log("c0")[log_offset:]))
    log(f"{time.monotonic() - start_time:.0f} s after the repair, {cancel_count} leases of w0 are cancelled:", describe_status(status or cluster.get_status()))
    return status is None


run_script(check_resumption)
