"""B5, B9, S1, S8: one worker that cannot reach the mirror halts the whole sync for a minute, and `status --wait` exits 3.

w1 and w2 sync from a healthy mirror. The one with the lowest chunk is killed and replaced by w0, whose proxy answers 502.
w0 gets the rest of that chunk, and fails at its start header after transient_timeout (10 s), while the other worker is busy.
Expected: the other worker tries the file, and there is no halt. With --no-trigger the proxy forwards every file.
With "default", transient_timeout keeps its default of 5 minutes.
"""
from harness import *

USES_DEFAULT_TIMEOUT = "default" in sys.argv


def check_halt() -> bool:
    chain = Chain(seed=3, ledgers=65535 if USES_DEFAULT_TIMEOUT else 16383, accounts=100, load=[[0, 1], [1, 1]])

    def serve_file(handler: MirrorHandler, path: str) -> None:
        time.sleep(2 if path.startswith("transactions/") else 0)  # It keeps the healthy worker busy.
        handler.send_file(chain.read_file(path))

    flags = [*chain.all_hashes_flags, *([] if USES_DEFAULT_TIMEOUT else ["--transient-timeout", "10s"])]
    cluster = MirrorCluster([Mirror(serve_file).proxied_url + "#max_concurrency=2"], flags, worker_count=0)
    cluster.set_proxy("w0", lambda handler, path: handler.send_status(502) if HAS_TRIGGER else serve_file(handler, path))
    cluster.start().start("w1", "w2")
    status = cluster.wait_for_status(lambda status: status["watermark"] > 0 and len(list_leases(status)) == 2, 60)
    require(status, "no watermark with two leases within 60 s")
    lowest_worker = min(list_leases(status), key=lambda lease: lease["range"]["first"])["worker"]
    cluster.processes[lowest_worker].send_signal(signal.SIGSTOP)
    cluster.start("w0")
    cluster.kill(lowest_worker)
    log(f"{lowest_worker} is replaced by w0:", describe_status(status))
    timeout = "330s" if USES_DEFAULT_TIMEOUT else "40s"
    command = [BINARY, "status", "--wait", "--timeout", timeout, "--node", "http://" + cluster.get_address("s0", "query")]
    exit_code = subprocess.run(command, capture_output=True).returncode
    status = cluster.get_status()
    log(f"status --wait exits {exit_code}:", describe_status(status), status.get("halt"))
    require(exit_code in (0, 1, 3), f"the exit code is {exit_code}, expected 0, 1 or 3")
    if status.get("halt"):
        log("without any repair:", describe_status(cluster.wait_for_status(lambda later: not later.get("halt"), 90)))
    return exit_code == 3 or bool(status.get("halt"))


run_script(check_halt)
