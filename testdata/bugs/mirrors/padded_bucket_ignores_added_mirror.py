#!/usr/bin/env python3
"""B8, B14, S5: while the only mirror pads a bucket, `mirror add` of a good mirror has no effect, and the copy is read up to 100 GiB.

The padded copy has 25 MiB/s, and the command runs after 100 MiB. With the argument "remove", `mirror remove` of the padding mirror follows.
--no-trigger configures the good mirror from the start, and it answers 404 until then.
The bug shows if the node is not synced 25 s later.
"""
import gzip
import struct

from harness import *

CHAIN = {"seed": 8, "ledgers": 1023, "accounts": 100, "load": [[0, 1], [1, 1]]}


def check_bug(is_mirror_added: bool = HAS_TRIGGER) -> bool:
    chain_directory = write_chain(CHAIN)
    archive = chain_directory / "archive"
    bucket_hash = json.loads((archive / "history/00/00/02/history-0000027f.json").read_text())["currentBuckets"][0]["curr"]
    member = gzip.compress(b"".join(struct.pack(">I", 0x80000000 | 1020) + os.urandom(128) + bytes(892) for _ in range(1024)), 1)  # 1 MiB
    sent_mib, has_good_copy = [0], threading.Event()

    def serve_file(handler: Handler) -> None:
        path = archive / handler.path.split("?")[0].lstrip("/")
        handler.send_reply(*((200, path.read_bytes()) if path.is_file() else (404,)))

    def serve_padding_mirror(handler: Handler) -> None:
        if bucket_hash not in handler.path:
            return serve_file(handler)
        handler.send_response(200)
        handler.send_header("Transfer-Encoding", "chunked")
        handler.end_headers()
        while True:
            handler.wfile.write(b"%x\r\n%s\r\n" % (len(member), member))
            sent_mib[0] += 1
            time.sleep(0.04)

    def serve_good_mirror(handler: Handler) -> None:
        if bucket_hash in handler.path and not has_good_copy.is_set():
            return handler.send_reply(200 if HAS_TRIGGER else 404)
        serve_file(handler)

    Handler.disable_nagle_algorithm = True
    padding_url, good_url = (f"http://127.0.0.1:{start_mock_server(serve)}" for serve in (serve_padding_mirror, serve_good_mirror))
    flags = ["--engine", "none", "--mirror", padding_url, *([] if is_mirror_added else ["--mirror", good_url])]
    cluster = QueryCluster(chain_directory, worker_count=1, mirror=padding_url, coordinator_flags=flags).start()
    require_within(lambda: sent_mib[0] >= 100, "reading the padded copy")
    has_good_copy.set()
    if is_mirror_added:
        run_binary("mirror", "add", good_url, "--config", cluster.config_path, check=True)
        if "remove" in sys.argv:
            run_binary("mirror", "remove", padding_url, "--config", cluster.config_path, check=True)
    with contextlib.suppress(TimeoutError):
        cluster.require_synced(25)
    status = cluster.get_status()
    log(f"{status['state']} at {status['watermark']}; {sent_mib[0]} MiB of padding; errors {[error['message'][:200] for error in status['errors']]}")
    return status["state"] != "synced"


if __name__ == "__main__":
    run_script(check_bug)
