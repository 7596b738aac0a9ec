#!/usr/bin/env python3
"""Clients that stall within the body of POST /v1/balances hold query memory and are never aborted, so other requests get 503.

The store has --query-memory-mb 128. 24 clients send the header and the start of a body, and repeat that when the store answers.
--no-trigger sends the whole body.
The bug shows if a request of another client fails or takes over 5 s.
"""
import re
from concurrent.futures import ThreadPoolExecutor

from harness import *

CLIENT_COUNT = 24
MAX_LATENCY_SECONDS = 5


def send_bodies(port: int, body: bytes) -> None:
    while True:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as connection:
            connection.sendall(b"POST /v1/balances HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body[:10] if HAS_TRIGGER else body))
            connection.recv(4096)
        time.sleep(0.1)


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(SMALL_CHAIN), store_flags=["--query-memory-mb", 128]).start()
    cluster.require_synced()
    account = re.findall(r"G[A-Z2-7]{55}", "".join(cluster.send_query(f"/v1/ledgers/{ledger}/transactions")[1].decode() for ledger in range(500, 505)).replace('"', " "))[0]
    body = json.dumps({"accounts": [account]}).encode()

    def check_probe(probe: tuple[str, bytes | None]) -> bool:
        start_time = time.monotonic()
        status = cluster.send_query(*probe)[0]
        latency_seconds = time.monotonic() - start_time
        log(f"{probe[0][:24]}: {status} after {latency_seconds:.1f} s")
        return status == 200 and latency_seconds <= MAX_LATENCY_SECONDS

    probes = [("/archive/.well-known/stellar-history.json", None), ("/v1/balances", body), ("/v1/audit", None), ("/v1/ledgers/2", None)]
    if not all(map(check_probe, probes)):
        raise RuntimeError("a probe fails on the idle store")
    for _ in range(CLIENT_COUNT):
        threading.Thread(target=send_bodies, args=(cluster.query_ports[0], body), daemon=True).start()
        time.sleep(0.05)
    return not all([is_answered for _ in range(3) for is_answered in ThreadPoolExecutor().map(check_probe, probes)])


run_script(check_bug)
