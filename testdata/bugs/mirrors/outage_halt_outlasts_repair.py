"""S5: a halt from a mirror outage lasts a minute after the mirror's return, if a chunk had to start during the outage.

The only mirror answers 503, and the worker is restarted meanwhile. Once the node has halted, the mirror returns.
Expected: the watermark advances within 20 s. With --no-trigger the worker is not restarted.
"""
from harness import *

MAX_RESUME_SECONDS = 20


def check_resumption() -> bool:
    chain, is_down = Chain(seed=3, ledgers=8191, accounts=100, load=[[0, 1], [1, 1]]), threading.Event()

    def serve_file(handler: MirrorHandler, path: str) -> None:
        time.sleep(1 if path.startswith("transactions/") else 0)
        handler.send_status(503) if is_down.is_set() else handler.send_file(chain.read_file(path))

    cluster = MirrorCluster([Mirror(serve_file).url + "#max_concurrency=4"], [*chain.all_hashes_flags, "--transient-timeout", "8s"], worker_count=1).start()
    require(cluster.wait_for_status(lambda status: status["watermark"] > 0, 60), "no watermark within 60 s")
    is_down.set()
    if HAS_TRIGGER:
        cluster.kill("w0")
        cluster.start("w0")
    halted = cluster.wait_for_status(lambda status: status["state"] == "halted", 60)
    require(halted, f"no halt within 60 s: {describe_status(cluster.get_status())}")
    log(halted["halt"]["cause"], describe_status(halted))
    is_down.clear()
    start_time = time.monotonic()
    status = cluster.wait_for_status(lambda status: status["watermark"] > halted["watermark"], 90)
    seconds = time.monotonic() - start_time
    log(f"{seconds:.0f} s after the mirror's return:", describe_status(status or cluster.get_status()))
    return seconds > MAX_RESUME_SECONDS


run_script(check_resumption)
