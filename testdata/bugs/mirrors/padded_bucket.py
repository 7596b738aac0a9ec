"""One mirror pads a bucket with well-framed records, and the worker writes them all to its disk (B8, B14, S1, S8).

Mirror A answers one bucket of under 10 kB with an endless stream. Mirror B is correct, with a latency of 50 ms.
The worker's files are limited to 256 MiB, which stands for the size of its disk; with the argument "tmpfs" (as root)
its directory is a tmpfs of that size. Expected: the bucket comes from B, A is blamed, and the node syncs.
With --no-trigger, the padding ends after 8 MiB.

usage: padded_bucket.py BINARY [--no-trigger] [tmpfs]
"""
import itertools
import resource

from harness import *

DISK_BYTES = 256 << 20


def check():
    chain = Chain(seed=8, ledgers=1023, accounts=100, load=[[0, 1], [1, 1]])
    padded_path = get_bucket_path(json.loads(chain.read_file(get_checkpoint_path("history", 639)))["currentBuckets"][0]["curr"])
    member = join_records([os.urandom(128) + bytes(892) for _ in range(1024)])  # 1 MiB, at a ratio of about 7
    sent_counts = []

    def serve_wrong_file(handler, path):
        if path != padded_path:
            return handler.send_file(chain.read_file(path))
        handler.send_response(200)
        handler.send_header("Transfer-Encoding", "chunked")
        handler.end_headers()
        sent_counts.append(0)
        for _ in itertools.count() if HAS_TRIGGER else range(8):
            handler.wfile.write(b"%x\r\n%s\r\n" % (len(member), member))
            sent_counts[-1] += 1
        handler.wfile.write(b"0\r\n\r\n")

    def serve_good_file(handler, path):
        time.sleep(0.05)
        handler.send_file(chain.read_file(path) if path != padded_path or sent_counts else None)  # so that A is asked at least once

    cluster = MirrorCluster([Mirror(serve_wrong_file), Mirror(serve_good_file)], [*chain.all_hashes_flags, "--engine", "none"], worker_count=1)
    if "tmpfs" in sys.argv:
        cluster.data_directories["w0"] = mount_point = cluster.directory / "mirrors-tmpfs"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "mirrors-tmpfs", mount_point], check=True)
        cleanup.callback(subprocess.run, ["umount", mount_point])
        cleanup.callback(cluster.kill)
    cluster.start()
    if "tmpfs" not in sys.argv:
        resource.prlimit(cluster.processes["w0"].pid, resource.RLIMIT_FSIZE, (DISK_BYTES, DISK_BYTES))
    status = cluster.wait_until_synced(60) or cluster.get_status()
    require(status and sent_counts, "mirror A was not asked for the bucket")
    log(describe_status(status))
    log(f"MiB sent in each reply for the bucket: {sent_counts}; rejected files of A: {status['mirrors'][0]['rejected_count']}")
    return status["state"] != "synced" or max(sent_counts) << 20 >= DISK_BYTES


run_script(check)
