#!/usr/bin/env python3
"""Clients without the token that request the status page and do not read it block the query port without a time limit (promises L1, L3 and A5).

The store has a token and a limit of 1,024 descriptors, so its query port takes 256 connections. 256 clients each send
pipelined requests for / without a token and read nothing. The reply is written without a deadline, and a connection in a
handler is never replaced. After 45 s, which is 15 s more than the documented write timeout, a client with the token asks for the status.
--no-trigger requests /v1/status instead, whose 401 has a write deadline.
The bug shows if the client with the token gets no reply.
"""
from harness import *

DESCRIPTOR_LIMIT = 1024
STALL_SECONDS = 45


def start_stalled_client(port):
    connection = cleanup.enter_context(socket.socket())
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.connect(("127.0.0.1", port))
    path, request_count = ("/", 12) if HAS_TRIGGER else ("/v1/status", 2000)  # Either fills the send buffer of the store.
    connection.settimeout(5)
    connection.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\n\r\n".encode() * request_count)


def check_bug():
    cluster = QueryCluster(write_chain(SMALL_CHAIN), token="example-token", store_descriptor_limit=DESCRIPTOR_LIMIT).start()
    cluster.require_synced()
    for _ in range(DESCRIPTOR_LIMIT // 4):
        start_stalled_client(cluster.query_ports[0])
    time.sleep(5)
    log("blocked handlers:", cluster.count_goroutines("store-0", "query.(*Handler).ServeHTTP"), "; /healthz:", cluster.send_query("/healthz", timeout_seconds=2)[0])
    time.sleep(STALL_SECONDS)
    log(f"blocked handlers {STALL_SECONDS} s later:", cluster.count_goroutines("store-0", "query.(*Handler).ServeHTTP"))
    status, body = cluster.send_query("/v1/status", timeout_seconds=10)
    log(f"/v1/status with the token: {status}, expected 200", body[:100] if status != 200 else "")
    log("/healthz of the admin port:", send_request(cluster.get_url("store-0", "admin") + "/healthz")[0])
    return status != 200


run_script(check_bug)
