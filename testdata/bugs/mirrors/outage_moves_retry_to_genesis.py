"""S5, B5, B12: during a mirror outage the retry of the halted range moves far below the watermark, so the halt outlasts the repair.

The only mirror answers 503 from watermark 16383 of 32767 on, and the four workers are restarted. The mirror returns once every retry
starts 12,288 ledgers below the watermark, or after 200 s. It then takes 1 s for each transactions file.
Expected: the watermark advances within 30 s. With --no-trigger the mirror returns at the halt.
With "running" the workers are not restarted. "timeout=N" sets transient_timeout to N seconds instead of 8.
"""
from harness import *

WATERMARK = 16383
MAX_OUTAGE_SECONDS = 200
MAX_RESUME_SECONDS = 30
TRANSIENT_TIMEOUT_SECONDS = next((int(argument[8:]) for argument in sys.argv if argument.startswith("timeout=")), 8)


def has_only_distant_retries(status: dict) -> bool:
    starts = [lease["range"]["first"] for lease in list_leases(status) if lease["range"]["first"] <= WATERMARK + 1 <= lease["range"]["last"]]
    return bool(starts) and max(starts) < WATERMARK - 12288


def check_resumption() -> bool:
    chain, is_down, is_repaired = Chain(seed=3, ledgers=32767, accounts=100, load=[[0, 0.2], [1, 0.2]]), threading.Event(), threading.Event()

    def serve_file(handler: MirrorHandler, path: str) -> None:
        category, checkpoint = parse_path(path)
        if is_repaired.is_set():
            time.sleep(1 if category == "transactions" else 0)
        elif is_down.is_set() or category == "transactions" and checkpoint > WATERMARK:
            return handler.send_status(503)
        handler.send_file(chain.read_file(path))

    flags = [*chain.all_hashes_flags, "--transient-timeout", f"{TRANSIENT_TIMEOUT_SECONDS}s"]
    cluster = MirrorCluster([Mirror(serve_file).url + "#max_concurrency=4"], flags, worker_count=4).start()
    require(cluster.wait_for_status(lambda status: status["watermark"] == WATERMARK, 90), f"no watermark of {WATERMARK} within 90 s")
    is_down.set()
    if "running" not in sys.argv:
        cluster.kill(*cluster.workers)
        cluster.start(*cluster.workers)
    start_time = time.monotonic()
    require(cluster.wait_for_status(lambda status: status["state"] == "halted", TRANSIENT_TIMEOUT_SECONDS + 60), "no halt")
    if HAS_TRIGGER:
        cluster.wait_for_status(has_only_distant_retries, MAX_OUTAGE_SECONDS)
    log(f"the mirror returns after {time.monotonic() - start_time:.0f} s:", describe_status(cluster.get_status())[:250])
    is_repaired.set()
    start_time = time.monotonic()
    status = cluster.wait_for_status(lambda status: status["watermark"] > WATERMARK, 120)
    seconds = time.monotonic() - start_time
    log(f"{seconds:.0f} s after the mirror's return:", describe_status(status or cluster.get_status())[:250])
    return seconds > MAX_RESUME_SECONDS


run_script(check_resumption)
