#!/usr/bin/env python3
"""Slow readers of /rpc keep the budget of request bodies, and every other body above 2 KiB gets 503.

74 clients send getLedgers in bodies that whitespace extends to between 512 KiB and 4 KiB, and read the replies at 8 KB/s.
The query memory is not exhausted. Another client then sends a batch of 100 getHealth calls (5 KB).
--no-trigger sends the same getLedgers without the whitespace.
The bug shows if that batch fails.
"""
from harness import *

CHAIN = {"seed": 12, "ledgers": 63, "accounts": 2000, "load": [[0, 200], [1, 200]]}
# The first 42 bodies leave 2.5 MiB of the budget. Each further one is the largest whose parser still fits.
BODY_SIZES_BYTES = [512 << 10] * 42 + [int(79_000 * (30 / 33) ** index) for index in range(32)]


def read_slowly(port: int, body: bytes, statuses: list[bytes]) -> None:
    with contextlib.suppress(OSError), socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.connect(("127.0.0.1", port))
        connection.sendall(b"POST /rpc HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
        statuses.append(connection.recv(12)[9:])
        while connection.recv(2000):
            time.sleep(0.25)


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(CHAIN), store_flags=["--query-memory-mb", 4096]).start()
    cluster.require_synced()
    request = json.dumps({"jsonrpc": "2.0", "id": 1, "method": "getLedgers", "params": {"startLedger": 2, "pagination": {"limit": 60}}}).encode()
    log("bytes of one reply:", len(cluster.send_query("/rpc", request)[1]))
    statuses: list[bytes] = []
    for size_bytes in BODY_SIZES_BYTES:
        body = request.ljust(size_bytes) if HAS_TRIGGER else request
        threading.Thread(target=read_slowly, args=(cluster.query_ports[0], body, statuses), daemon=True).start()
        time.sleep(0.06)
    log(f"{statuses.count(b'200')} slow readers are being served")
    failure_count = 0
    for _ in range(2):
        status, reply = cluster.send_query("/rpc", [{"jsonrpc": "2.0", "id": index, "method": "getHealth"} for index in range(100)])
        log(f"batch of getHealth: {status} {reply[:160]!r}")
        failure_count += status != 200 or b'"error"' in reply
    return failure_count > 0


run_script(check_bug)
