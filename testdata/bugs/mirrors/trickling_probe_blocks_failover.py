#!/usr/bin/env python3
"""B14: the probe of a demoted mirror that trickles prevents the failover from a slow mirror to a fast one.

All three mirrors are correct. The first sends buckets at 8 kB/s, so it loses hedges and is demoted. The second sends the largest
bucket at 400 kB/s. The third is unlimited, has recompressed that bucket, and answers 503 to it for the first 4 s of the slow transfer.
Expected: the third mirror supplies the bucket within seconds of its recovery. With --no-trigger, the first mirror answers 503 to buckets.
With `equal`, the third mirror has the same compressed bytes and its outage covers all buckets.
"""
from harness import *

TRICKLE_BYTES_PER_SECOND, SLOW_BYTES_PER_SECOND, STEP_BYTES, OUTAGE_SECONDS = 8000, 400_000, 8192, 4
IS_EQUAL_COPY = "equal" in sys.argv


def check_failover() -> bool:
    chain = Chain(seed=17, ledgers=511, accounts=900_000, load=[[0, 800], [1, 800]])
    large_path = str(max((chain.archive / "bucket").rglob("*.gz"), key=lambda path: path.stat().st_size).relative_to(chain.archive))
    large_body = chain.read_file(large_path)
    fast_body = large_body if IS_EQUAL_COPY else gzip.compress(gzip.decompress(large_body), 2)
    link_lock = threading.Lock()
    slow_write_times: list[float] = []

    def serve_trickling_file(handler: MirrorHandler, path: str) -> None:
        if path.startswith("bucket") and not HAS_TRIGGER:
            return handler.send_status(503)
        handler.send_file(chain.read_file(path), TRICKLE_BYTES_PER_SECOND if path.startswith("bucket") else None)

    def serve_slow_file(handler: MirrorHandler, path: str) -> None:
        def write_body(body: bytes, _: None) -> None:
            for offset in range(0, len(body), STEP_BYTES):
                if path == large_path:
                    with link_lock:
                        time.sleep(STEP_BYTES / SLOW_BYTES_PER_SECOND)
                    slow_write_times.append(time.monotonic())
                handler.wfile.write(body[offset:offset + STEP_BYTES])

        handler.write_body = write_body
        handler.send_file(chain.read_file(path))

    def serve_fast_file(handler: MirrorHandler, path: str) -> None:
        is_in_outage = not slow_write_times or time.monotonic() - slow_write_times[0] < OUTAGE_SECONDS
        if is_in_outage and (path == large_path or IS_EQUAL_COPY and path.startswith("bucket")):
            return handler.send_status(503)
        handler.send_file(fast_body if path == large_path else chain.read_file(path))

    mirrors = [Mirror(serve_trickling_file), Mirror(serve_slow_file), Mirror(serve_fast_file)]
    cluster = MirrorCluster(mirrors, [*chain.all_hashes_flags, "--engine", "none"], worker_count=1).start()
    require(cluster.wait_until_synced(150) and slow_write_times, "the node is not synced after 150 s, or the slow mirror was not asked")
    slow_bytes = len(slow_write_times) * STEP_BYTES
    log(f"the slow mirror sent {slow_bytes} of {len(large_body)} bytes in {slow_write_times[-1] - slow_write_times[0]:.0f} s")
    return slow_bytes > 0.7 * len(large_body)


run_script(check_failover)
