"""A padded bucket is read beyond max_bucket_mb if no other source has the file.

The only mirror answers one bucket of under 10 kB with well-framed records, and stops after 256 MiB.
Expected: the worker abandons the reply earlier, at the mirror's max_bucket_mb of 128. With --no-trigger, the padding ends after 8 MiB.

usage: padded_bucket_without_stated_size.py BINARY [--no-trigger]
"""
import threading

from harness import *

LIMIT_MIB = 256


def check_transfer():
    chain = Chain(seed=8, ledgers=1023, accounts=100, load=[[0, 1], [1, 1]])
    padded_path = get_bucket_path(json.loads(chain.read_file(get_checkpoint_path("history", 639)))["currentBuckets"][0]["curr"])
    member = join_records([os.urandom(128) + bytes(892) for _ in range(1024)])  # 1 MiB, at a ratio of about 7
    sent_counts, has_reply_ended = [], threading.Event()

    def serve_file(handler, path):
        if path != padded_path:
            return handler.send_file(chain.read_file(path))
        handler.send_response(200)
        handler.send_header("Transfer-Encoding", "chunked")
        handler.end_headers()
        sent_count = 0
        try:
            while sent_count < (LIMIT_MIB if HAS_TRIGGER else 8):
                handler.wfile.write(b"%x\r\n%s\r\n" % (len(member), member))
                sent_count += 1
            handler.wfile.write(b"0\r\n\r\n")
        finally:
            sent_counts.append(sent_count)
            has_reply_ended.set()

    MirrorCluster([Mirror(serve_file).url + "#max_bucket_mb=128"], [*chain.all_hashes_flags, "--engine", "none"], worker_count=1).start()
    require(has_reply_ended.wait(120), "no reply for the bucket has ended")
    log(f"MiB sent in the first reply for the bucket: {sent_counts[0]}")
    return sent_counts[0] >= LIMIT_MIB


run_script(check_transfer)
