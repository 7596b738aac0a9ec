#!/usr/bin/env python3
"""B14: an unverified probe ends the demotion of a mirror with a truncated bucket, and the good transfer is discarded.

The good mirror sends the largest bucket at 400 kB/s. The other answers 503 to all buckets until half of that one has arrived,
and then serves the first 90% of its file. Expected: the good mirror sends the bucket once.
With `corrupt`, the copy has the right size and one flipped bit near its end. With --no-trigger, the outage does not end.
"""
from harness import *

SLOW_BYTES_PER_SECOND, STEP_BYTES, RECOVERY_FRACTION = 400_000, 8192, 0.5


def check_progress() -> bool:
    chain = Chain(seed=17, ledgers=511, accounts=900_000, load=[[0, 800], [1, 800]])
    large_path = str(max((chain.archive / "bucket").rglob("*.gz"), key=lambda path: path.stat().st_size).relative_to(chain.archive))
    large_body = chain.read_file(large_path)
    bad_body = large_body[:-100] + bytes([large_body[-100] ^ 1]) + large_body[-99:] if "corrupt" in sys.argv else large_body[:len(large_body) * 9 // 10]
    link_lock = threading.Lock()
    slow_write_times: list[float] = []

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

    def serve_bad_file(handler: MirrorHandler, path: str) -> None:
        has_recovered = HAS_TRIGGER and len(slow_write_times) * STEP_BYTES > RECOVERY_FRACTION * len(large_body)
        if path.startswith("bucket") and not has_recovered:
            return handler.send_status(503)
        handler.send_file(bad_body if path == large_path else chain.read_file(path))

    cluster = MirrorCluster([Mirror(serve_bad_file), Mirror(serve_slow_file)], [*chain.all_hashes_flags, "--engine", "none"], worker_count=1).start()
    require(cluster.wait_until_synced(150), "the node is not synced after 150 s")
    slow_bytes = len(slow_write_times) * STEP_BYTES
    log(f"the good mirror sent {slow_bytes} bytes for a bucket of {len(large_body)} in {slow_write_times[-1] - slow_write_times[0]:.0f} s")
    return slow_bytes > 1.5 * len(large_body)


run_script(check_progress)
