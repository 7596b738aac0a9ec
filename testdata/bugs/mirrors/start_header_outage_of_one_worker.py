"""B5, B9, S1, S8: one worker's outage at the start header of a chunk halts the sync as `bad_snapshot`, and no other worker tries the file.

This is one_worker_halts_at_chunk_start.py without max_concurrency, and with a longer chain to keep the healthy worker busy.
Expected: there is no halt. With --no-trigger the proxy of w0 forwards every file.
"""
from harness import *


def check_halt() -> bool:
    chain = Chain(seed=3, ledgers=131071, accounts=100, load=[[0, 0.2], [1, 0.2]])

    def serve_file(handler: MirrorHandler, path: str) -> None:
        time.sleep(2 if path.startswith("transactions/") else 0)  # It keeps the healthy worker busy.
        handler.send_file(chain.read_file(path))

    flags = [*chain.all_hashes_flags, "--transient-timeout", "10s"]
    cluster = MirrorCluster([Mirror(serve_file).proxied_url], flags, worker_count=0)
    cluster.set_proxy("w0", lambda handler, path: handler.send_status(502) if HAS_TRIGGER else serve_file(handler, path))
    cluster.start().start("w1", "w2")
    status = cluster.wait_for_status(lambda status: status["watermark"] > 0 and len(list_leases(status)) == 2, 60)
    require(status, "no watermark with two leases within 60 s")
    lowest_worker = min(list_leases(status), key=lambda lease: lease["range"]["first"])["worker"]
    cluster.processes[lowest_worker].send_signal(signal.SIGSTOP)
    cluster.start("w0")
    cluster.kill(lowest_worker)
    log(f"{lowest_worker} is replaced by w0:", describe_status(status))
    command = [BINARY, "status", "--wait", "--timeout", "30s", "--node", "http://" + cluster.get_address("s0", "query")]
    exit_code = subprocess.run(command, capture_output=True).returncode
    status = cluster.get_status()
    log(f"status --wait exits {exit_code}:", describe_status(status), status.get("halt"))
    require(exit_code in (0, 1, 3), f"the exit code is {exit_code}, expected 0, 1 or 3")
    return exit_code == 3 or bool(status.get("halt"))


run_script(check_halt)
