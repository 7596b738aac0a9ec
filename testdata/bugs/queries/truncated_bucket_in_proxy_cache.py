#!/usr/bin/env python3
"""B2, Q10, Q3: a caching nginx keeps a streamed bucket that broke off, and serves it as the immutable file from then on.

It needs nginx (NGINX=PATH, or on PATH) and 3 GB of disk. The store is killed during the first download, and `sync` restarts it.
--no-trigger keeps the kill, and sets proxy_http_version 1.1.
"""
import hashlib
import http.client
import shutil
import zlib

from harness import *


def compute_content_hash(compressed):
    decompressor, digest = zlib.decompressobj(wbits=31), hashlib.sha256()
    for offset in range(0, len(compressed), 1 << 20):
        digest.update(decompressor.decompress(compressed[offset : offset + (1 << 20)]))
    return digest.hexdigest()


def find_violations():
    executable = os.environ.get("NGINX") or shutil.which("nginx")
    require(executable, "nginx is not installed")
    source_flags = get_source_flags(write_chain(dict(seed=5, ledgers=3135, accounts=3_200_000, load=[[0, 0.1], [0.28, 0.1], [0.281, 730], [0.755, 730], [0.756, 0.1], [1, 0.1]])))
    node, archive_directory = start_synced_node(*source_flags), source_flags[1]
    for bucket_file in sorted(archive_directory.glob("bucket/*/*/*/*.xdr.gz"), key=lambda file: -file.stat().st_size):
        path, expected_hash = f"/archive/{bucket_file.relative_to(archive_directory)}", bucket_file.name[7:71]
        connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=60)
        connection.request("HEAD", path)
        if not connection.getresponse().getheader("Content-Length"):
            break  # the largest derived bucket
    proxy_port, [store_pid] = start_nginx(executable, node.port, has_cache=True), node.list_child_pids("store")

    connection = http.client.HTTPConnection("127.0.0.1", proxy_port, timeout=60)
    connection.request("GET", path)
    response = connection.getresponse()
    require(response.status == 200 and not response.getheader("Content-Length"), f"the bucket is not streamed: {response.status} {response.getheaders()}")
    response.read(1 << 20)
    os.kill(store_pid, signal.SIGKILL)
    with contextlib.suppress(OSError, http.client.HTTPException):
        response.read()
    node.require_synced(90)

    status, body = send_request(get_local_url(proxy_port, path), timeout_seconds=60)
    require(status == 200, f"the second download has status {status}, expected 200")
    if compute_content_hash(body) != expected_hash:
        return [f"after the restart the proxy answers 200 with {len(body)} bytes; the archive's file has {bucket_file.stat().st_size}"]
    return []


run_script(find_violations)
