#!/usr/bin/env python3
"""With TLS, five HTTP/2 connections take all descriptors of a store, so that it cannot write segments (promise L3).

The only store has a limit of 1,024 descriptors and follows a network. Five connections each request a segment of /v1/clone/ on
250 streams and do not extend the flow-control window, as slow readers. Every stream holds an open file, and only connections are counted.
--no-trigger sends the same 1,250 requests over HTTP/1.1, one for each connection.
The bug shows if the store logs "too many open files". The script also prints the longest stall of the watermark.
"""
import re
import struct

from harness import *

CONNECTION_COUNT, STREAM_COUNT = 5, 250
PATH = "/v1/clone/segments?from=1&to=255"
OBSERVED_SECONDS = 25


def encode_frame(frame_type, flags, stream_id, payload):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", frame_type, flags, stream_id) + payload


def open_connection(cluster, protocol):
    context = ssl.create_default_context(cafile=cluster.certificate_path)
    context.set_alpn_protocols([protocol])
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20 if protocol == "h2" else 4096)
    connection.settimeout(2)
    connection.connect(("127.0.0.1", cluster.query_ports[0]))
    return cleanup.enter_context(context.wrap_socket(connection, server_hostname="127.0.0.1"))


def start_slow_readers(cluster):
    with contextlib.suppress(OSError):  # The store accepts no more, or does not offer the protocol.
        for _ in range(CONNECTION_COUNT if HAS_TRIGGER else CONNECTION_COUNT * STREAM_COUNT):
            connection = open_connection(cluster, "h2" if HAS_TRIGGER else "http/1.1")
            if connection.selected_alpn_protocol() != "h2":
                connection.sendall(f"GET {PATH} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
                continue
            headers = b"\x82\x87\x04" + bytes([len(PATH)]) + PATH.encode() + b"\x01\x09127.0.0.1"
            connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(4, 0, 0, b"")
                               + b"".join(encode_frame(1, 5, 2 * index + 1, headers) for index in range(STREAM_COUNT)))


def read_watermark(cluster):
    metrics = send_request(cluster.get_url("coordinator-0", "admin") + "/metrics")[1].decode()
    return int(float(re.search(r"^ledgersync_\w*watermark\w* (\S+)$", metrics, re.M)[1]))


def check_bug():
    chain_directory = write_chain({**SMALL_CHAIN, "ledgers": 319, "load": [[0, 30], [1, 30]]})
    cluster = QueryCluster(chain_directory, close_interval="500ms", has_tls=True, store_flags=["--query-memory-mb", 1024], store_descriptor_limit=1024).start()
    cluster.require_synced()
    time.sleep(2)
    start_slow_readers(cluster)
    watermark, advance_time, longest_stall, descriptor_count = 0, time.monotonic(), 0, 0
    for _ in range(OBSERVED_SECONDS * 4):
        if (current := read_watermark(cluster)) > watermark:
            watermark, advance_time = current, time.monotonic()
        longest_stall = max(longest_stall, time.monotonic() - advance_time)
        descriptor_count = max(descriptor_count, count_descriptors(cluster.processes["store-0"]))
        time.sleep(0.25)
    log(f"most descriptors {descriptor_count} of 1024; longest stall of the watermark {longest_stall:.1f} s")
    log("last line of the store's log:", cluster.read_log("store-0").splitlines()[-1][:260])
    return "too many open files" in cluster.read_log("store-0")


run_script(check_bug)
