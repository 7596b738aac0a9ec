#!/usr/bin/env python3
"""HEAD /v1/meta reads its whole range, without a time limit and after its client has gone, and blocks other clients (promise L1).

The store has --query-memory-mb 1024, the default of the Kubernetes manifests. One client sends 200 requests for the meta of 510
ledgers, and closes each connection after 20 ms. No client is connected afterwards. An ordinary client then asks for an archive file.
--no-trigger sends GET instead of HEAD.
The bug shows if handlers of the closed connections still run 15 s after the last one was closed, or if the store has used over
5 CPU seconds in that time, as on a machine that is fast enough to finish them.
"""
from harness import *

REQUEST_COUNT = 200
IDLE_SECONDS = 15
MAX_IDLE_CPU_SECONDS = 5
PROBE_PATH = "/archive/ledger/00/00/00/ledger-0000003f.xdr.gz"


def read_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check_bug():
    cluster = QueryCluster(write_chain({**DENSE_CHAIN, "ledgers": 511}), store_flags=["--query-memory-mb", 1024, "--cache-mb", 16], thread_count=2).start()
    cluster.require_synced()
    cluster.send_query("/v1/ledgers/500")
    method = "HEAD" if HAS_TRIGGER else "GET"
    for _ in range(REQUEST_COUNT):
        with socket.create_connection(("127.0.0.1", cluster.query_ports[0])) as connection:
            connection.sendall(f"{method} /v1/meta?from=2&to=511 HTTP/1.1\r\nHost: a\r\n\r\n".encode())
            time.sleep(0.02)
    close_time, cpu_seconds = time.monotonic(), read_cpu_seconds(cluster.processes["store-0"])
    status, body = cluster.send_query(PROBE_PATH)
    log(f"{PROBE_PATH}: {status} after {time.monotonic() - close_time:.1f} s", body[:130] if status != 200 else "")
    time.sleep(max(0, close_time + IDLE_SECONDS - time.monotonic()))
    cpu_seconds = read_cpu_seconds(cluster.processes["store-0"]) - cpu_seconds
    handler_count = cluster.count_goroutines("store-0", "serveMeta")
    log(f"{IDLE_SECONDS} s after the last close: {handler_count} handlers, expected 0; the store has used {cpu_seconds:.1f} CPU seconds since")
    return handler_count > 0 or cpu_seconds > MAX_IDLE_CPU_SECONDS


run_script(check_bug)
