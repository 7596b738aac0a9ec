"""A false size in the replies to the survey's one-byte requests leaves all workers but one idle (S1, B11, B14).

Mirror A is correct, except that it states 99 GB as the size of a bucket when it is asked for one byte. Mirror B is correct,
with a latency of 50 ms. The chain has over a million operations, from which the survey sizes snapshots.
Expected: the four workers share the work. With --no-trigger, A states true sizes.
"""
from harness import *


def check():
    chain = Chain(seed=11, ledgers=4095, accounts=2000, load=[[0, 260], [1, 260]])

    def serve_file(handler, path, is_wrong):
        category = parse_path(path)[0]
        time.sleep(3 if category == "transactions" else 0 if is_wrong else 0.05)  # The delay spares the replay.
        if not (is_wrong and HAS_TRIGGER and category == "bucket" and handler.headers.get("Range") == "bytes=0-0"):
            return handler.send_file(chain.read_file(path))
        handler.send_response(206)
        handler.send_header("Content-Range", "bytes 0-0/99000000000")
        handler.send_header("Content-Length", "1")
        handler.end_headers()
        handler.wfile.write(b"\x1f")

    mirrors = [Mirror(lambda handler, path: serve_file(handler, path, True)), Mirror(lambda handler, path: serve_file(handler, path, False))]
    cluster = MirrorCluster([mirror.url + "#max_concurrency=8" for mirror in mirrors], [*chain.all_hashes_flags, "--workers", 4], worker_count=4).start()
    require(cluster.wait_for_status(list_leases, 30), "no lease")
    status = cluster.wait_for_status(lambda status: len(list_leases(status)) > 1, 20)
    log(describe_status(status or cluster.get_status()))
    return status is None


run_script(check)
