#!/usr/bin/env python3
"""A coordinator without a writable temporary directory, as in deploy/kubernetes, cannot restore an S3 backup with --content-digest.

coordinator.yaml has readOnlyRootFilesystem and mounts nothing at /tmp. The script emulates that with a TMPDIR that cannot be written.
It backs up a node that follows a network, so the watermark of its audit report is not a checkpoint, and restores the backup
from a mock S3 server on loopback. --no-trigger leaves TMPDIR writable.
The bug shows if the restored node does not reach the backup's watermark within 60 s.
"""
from harness import *


def start_s3_server(root):
    """Serves the files below root as s3://bucket/, read-only and with path-style addressing."""

    def handle_request(handler):
        path = root / handler.path.split("?")[0].removeprefix("/bucket/")
        if not path.is_file():
            return handler.send_reply(404, b"<Error><Code>NoSuchKey</Code></Error>", {"Content-Type": "application/xml"})
        content, byte_range = path.read_bytes(), handler.headers.get("Range")
        if not byte_range:
            return handler.send_reply(200, content)
        first, _, last = byte_range.removeprefix("bytes=").partition("-")
        part = content[int(first):int(last or len(content)) + 1]
        handler.send_reply(206, part, {"Content-Range": f"bytes {first}-{int(first) + len(part) - 1}/{len(content)}"})

    return start_mock_server(handle_request)


def check_bug():
    chain_directory, directory = write_chain({**DENSE_CHAIN, "ledgers": 200}), create_directory()
    source = QueryCluster(chain_directory, close_interval="1h").start()
    require_within(lambda: source.get_status().get("watermark") == 200 and source.get_status().get("state") == "synced", "synced", 90)
    run_binary("backup", "--node", f"http://127.0.0.1:{source.query_ports[0]}", "--output", directory / "backup", check=True)
    report = json.loads(source.send_query("/v1/audit")[1])
    for process in source.processes.values():
        kill_process(process)
    log("backup at", report["watermark"], "with the segments", sorted(f"{path.stat().st_size >> 20} MiB" for path in (directory / "backup/segments").rglob("*") if path.is_file())[-3:])

    location = f"s3://bucket/backup?endpoint=http://127.0.0.1:{start_s3_server(directory)}&region=us-east-1&anonymous=true"
    query_port = allocate_port()
    run_binary("init", "--output", directory / "config", "--coordinator-addresses", f"127.0.0.1:{allocate_port()}", "--clone-from", location,
               "--trusted-hash", f"{report['watermark']}:{report['header_hash']}", "--content-digest", f"{report['watermark']}:{report['content_digest']}", check=True)
    environment = {"GOMAXPROCS": "4", **({"TMPDIR": "/dev/null/tmp"} if HAS_TRIGGER else {})}
    for role, flags in (("coordinator", []), ("worker", []),
                        ("store", ["--name", "store-0", "--internal-listen", f"127.0.0.1:{allocate_port()}", "--listen", f"127.0.0.1:{query_port}"])):
        spawn_process([BINARY, role, "--config", directory / "config/ledgersync.toml", "--data", directory / role, "--admin-listen", f"127.0.0.1:{allocate_port()}", *flags],
                      directory / f"{role}.log", environment)
    status, deadline = {}, time.monotonic() + 60
    while time.monotonic() < deadline and status.get("watermark", 0) < report["watermark"]:
        time.sleep(0.5)
        status_code, body = send_request(get_local_url(query_port, "/v1/status"))
        status = json.loads(body) if status_code == 200 else status
    log("state", status["state"], "watermark", status["watermark"], "expected", report["watermark"])
    for message in [error["message"] for error in status["errors"][:2]]:
        log("  ", message)
    return status["watermark"] < report["watermark"]


run_script(check_bug)
