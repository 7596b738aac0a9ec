#!/usr/bin/env python3
"""A padded bucket still fills a worker's disk although another mirror has a good copy and states its size.

Mirror A answers one small bucket with an endless stream of well-framed records. Mirror B is correct, with a latency of 50 ms.
By default B answers its first download of that bucket with 503, once. With the argument "two", B never fails and two mirrors pad the bucket.
The worker's files are limited to 1 GiB, which stands for the size of its disk.
--no-trigger uses one padding mirror and no 503.
The bug shows if one padded reply reaches 1 GiB or the node does not sync.
"""
import gzip
import re
import struct

from harness import *

CHAIN = {"seed": 8, "ledgers": 1023, "accounts": 100, "load": [[0, 1], [1, 1]]}
DISK_MIB = 1024
HAS_TWO_PADDING_MIRRORS = HAS_TRIGGER and "two" in sys.argv


def check_bug() -> bool:
    chain_directory = write_chain(CHAIN)
    archive = chain_directory / "archive"
    bucket_hash = json.loads((archive / "history/00/00/02/history-0000027f.json").read_text())["currentBuckets"][0]["curr"]
    member = gzip.compress(b"".join(struct.pack(">I", 0x80000000 | 1020) + os.urandom(128) + bytes(892) for _ in range(1024)), 1)  # 1 MiB
    sent_mib: list[int] = []
    good_requests: list[str] = []

    def serve_file(handler: Handler) -> None:
        path = archive / handler.path.split("?")[0].lstrip("/")
        if not path.is_file():
            return handler.send_reply(404)
        content = path.read_bytes()
        if match := re.fullmatch(r"bytes=0-(\d+)", handler.headers.get("Range", "")):
            part = content[:int(match[1]) + 1]
            return handler.send_reply(206, part, {"Content-Range": f"bytes 0-{len(part) - 1}/{len(content)}"})
        handler.send_reply(200, content)

    def serve_padding_mirror(handler: Handler) -> None:
        if bucket_hash not in handler.path:
            return serve_file(handler)
        handler.send_response(200)
        handler.send_header("Transfer-Encoding", "chunked")
        handler.end_headers()
        index = len(sent_mib)
        sent_mib.append(0)
        while True:
            handler.wfile.write(b"%x\r\n%s\r\n" % (len(member), member))
            sent_mib[index] += 1

    def serve_good_mirror(handler: Handler) -> None:
        time.sleep(0.05)
        if bucket_hash in handler.path:
            if not sent_mib:  # so that a padding mirror is asked at least once
                return handler.send_reply(404)
            if handler.headers.get("Range") == "bytes=0-0":
                good_requests.append("size")
            elif HAS_TRIGGER and not HAS_TWO_PADDING_MIRRORS and "503" not in good_requests:
                good_requests.append("503")
                return handler.send_reply(503)
            else:
                good_requests.append("download")
        serve_file(handler)

    Handler.disable_nagle_algorithm = True
    urls = [f"http://127.0.0.1:{start_mock_server(serve)}" for serve in [serve_padding_mirror] * (1 + HAS_TWO_PADDING_MIRRORS) + [serve_good_mirror]]
    flags = ["--engine", "none", *(part for url in urls for part in ("--mirror", url))]
    cluster = QueryCluster(chain_directory, worker_count=1, mirror=urls[0], coordinator_flags=flags).start()
    resource.prlimit(cluster.processes["worker-0"].pid, resource.RLIMIT_FSIZE, (DISK_MIB << 20, DISK_MIB << 20))
    with contextlib.suppress(TimeoutError):
        require_within(lambda: max(sent_mib, default=0) >= DISK_MIB or cluster.get_status().get("state") == "synced", "synced", 60)
    if not sent_mib:
        raise RuntimeError("no padding mirror was asked for the bucket")
    time.sleep(2)
    status = cluster.get_status()
    log(f"{status['state']} at {status['watermark']}; errors {[error['message'][:200] for error in status['errors']]}")
    log(f"MiB of each padded reply: {sent_mib}; requests to the good mirror: {good_requests}")
    return status["state"] != "synced" or max(sent_mib) >= DISK_MIB


run_script(check_bug)
