#!/usr/bin/env python3
"""Two backups to different S3 prefixes at the same time make a store open new connections for nearly every segment and keep them (promise L3).

The store follows a network, has a limit of 1,024 descriptors and one backup_location on a mock S3 server on loopback. Two `backup` commands write
512 segments each to two prefixes below it. The store keeps one S3 client, for the latest location, and abandons the other with its idle connections.
--no-trigger runs the two commands one after the other.
The bug shows if the store has over 900 descriptors open (256 of them may be cached segment files).
"""
import hashlib

from harness import *

CHAIN = {"seed": 14, "ledgers": 32767, "accounts": 300, "load": [[0, 0.1], [1, 0.1]]}
DESCRIPTOR_LIMIT = 1024
MAX_EXPECTED_DESCRIPTORS = 900


def start_s3_server():
    """Serves an empty bucket with path-style addressing. It lists nothing, which suits new prefixes."""
    objects = {}

    def handle_request(handler):
        path, body = handler.path.split("?")[0], handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        if handler.command == "PUT":
            objects[path] = body
        if path.rstrip("/") == "/bucket":
            handler.send_reply(200, b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
        elif path in objects:
            handler.send_reply(200, objects[path] if handler.command == "GET" else b"", {"ETag": f'"{hashlib.md5(objects[path]).hexdigest()}"'})
        else:
            handler.send_reply(404, b"<Error><Code>NoSuchKey</Code></Error>")

    return start_mock_server(handle_request)


def check_bug():
    parameters = f"?endpoint=http://127.0.0.1:{start_s3_server()}&region=us-east-1&anonymous=true"
    cluster = QueryCluster(write_chain(CHAIN), close_interval="500ms", coordinator_flags=["--segment-ledgers", 64],
                      store_flags=["--backup-location", f"s3://bucket/backups{parameters}"], store_descriptor_limit=DESCRIPTOR_LIMIT).start()
    cluster.require_synced()
    store, descriptor_count, commands, deadline = cluster.processes["store-0"], 0, [], time.monotonic() + 100
    for prefixes in [("daily", "weekly")] if HAS_TRIGGER else [("daily",), ("weekly",)]:
        commands += [spawn_process([BINARY, "backup", "--node", f"http://127.0.0.1:{cluster.query_ports[0]}", "--output", f"s3://bucket/backups/{prefix}{parameters}"],
                                   cluster.directory / f"{prefix}.log") for prefix in prefixes]
        while any(command.poll() is None for command in commands) and time.monotonic() < deadline:
            descriptor_count = max(descriptor_count, count_descriptors(store))
            time.sleep(0.05)
    status = cluster.get_status()
    log(f"most descriptors {descriptor_count} of {DESCRIPTOR_LIMIT}; exit codes of the backups {[command.poll() for command in commands]}")
    log("state", status.get("state"), "watermark", status.get("watermark"), "target", status.get("target"))
    log("daily:", cluster.read_log("daily").splitlines()[-1][-200:])
    log("last line of the store's log:", cluster.read_log("store-0").splitlines()[-1][-160:])
    return descriptor_count > MAX_EXPECTED_DESCRIPTORS


run_script(check_bug)
