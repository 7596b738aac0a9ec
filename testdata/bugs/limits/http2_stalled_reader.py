#!/usr/bin/env python3
"""With TLS on the query port, HTTP/2 clients that stop reading keep their query memory without a time limit (promises L1 and L3).

The store has --query-memory-mb 128. Each client requests /v1/meta and does not read its socket, as
`curl https://NODE/v1/meta?from=2&to=191 | less` does. After 45 s, which is 15 s more than the documented
write timeout, an ordinary client asks for a ledger, an account history and an archive file.
--no-trigger makes the same clients negotiate HTTP/1.1.
The bug shows if a handler of a stalled client still runs, or if a request of the ordinary client fails.
"""
import struct
from concurrent.futures import ThreadPoolExecutor

from harness import *

CLIENT_COUNT = 40
STALL_SECONDS = 45
STREAM_PATH = "/v1/meta?from=2&to=191"
PROBE_PATHS = ["/v1/ledgers/100", "/v1/ledgers/100/transactions?limit=1", "/archive/ledger/00/00/00/ledger-0000003f.xdr.gz"]


def encode_frame(frame_type, flags, stream_id, payload):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", frame_type, flags, stream_id) + payload


def encode_http2_request(path):
    """Returns the connection preface and one GET request, with the flow-control windows of curl 7.88 (32 MiB)."""
    window_bytes = 32 << 20
    headers = b"\x82\x87" + b"\x04" + bytes([len(path)]) + path.encode() + b"\x01\x09127.0.0.1"
    return (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(4, 0, 0, struct.pack(">HI", 4, window_bytes))
            + encode_frame(8, 0, 0, struct.pack(">I", window_bytes - 65535)) + encode_frame(1, 5, 1, headers))


def start_stalled_client(cluster):
    context = ssl.create_default_context(cafile=cluster.certificate_path)
    context.set_alpn_protocols(["h2", "http/1.1"] if HAS_TRIGGER else ["http/1.1"])
    connection = cleanup.enter_context(context.wrap_socket(socket.create_connection(("127.0.0.1", cluster.query_ports[0])), server_hostname="127.0.0.1"))
    is_http2 = connection.selected_alpn_protocol() == "h2"
    connection.sendall(encode_http2_request(STREAM_PATH) if is_http2 else f"GET {STREAM_PATH} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode())


def check_bug():
    cluster = QueryCluster(write_chain(DENSE_CHAIN), has_tls=True, store_flags=["--query-memory-mb", 128]).start()
    cluster.require_synced()
    statuses = [cluster.send_query(path)[0] for path in PROBE_PATHS]
    if set(statuses) != {200}:
        raise RuntimeError(f"statuses before the stall are {statuses}, expected 200")
    for _ in range(CLIENT_COUNT):
        start_stalled_client(cluster)
        time.sleep(0.05)
    time.sleep(10)  # Requests that were not admitted end with 503.
    log("handlers of stalled clients:", cluster.count_goroutines("store-0", "serveMeta"))
    time.sleep(STALL_SECONDS)
    handler_count = cluster.count_goroutines("store-0", "serveMeta")
    log(f"handlers of stalled clients {STALL_SECONDS} s later: {handler_count}, expected 0")
    replies = list(ThreadPoolExecutor().map(cluster.send_query, PROBE_PATHS))
    for path, (status, body) in zip(PROBE_PATHS, replies):
        log(path, status, body[:140] if status != 200 else "")
    log("/readyz", cluster.send_query("/readyz")[0])
    return handler_count > 0 or any(status != 200 for status, _ in replies)


run_script(check_bug)
