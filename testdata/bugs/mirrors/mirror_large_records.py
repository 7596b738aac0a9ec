#!/usr/bin/env python3
"""One bad mirror takes a worker to many times worker_memory_mb with files of 60 KB (promises L5, L4 and B14).

The worker has --worker-memory-mb 128 and two mirrors with 50 ms of latency. The second is correct. From ledger 8,192 on, the first answers each
transactions file with a gzip stream of one 60 MiB record of zeros, which is within the limits on a record (64 MiB) and on compression.
The worker buffers that record for each request in flight, outside its budget.
--no-trigger makes the record 1 KiB, which is as wrong.
The bug shows if the worker's anonymous memory passes 256 MiB. The script kills the worker at 4,096 MiB, the limit in deploy/kubernetes.
"""
import gzip
import re
import struct

from harness import *

CHAIN = {"seed": 14, "ledgers": 32767, "accounts": 300, "load": [[0, 0.2], [1, 0.2]]}
FIRST_BAD_LEDGER = 8192
MAX_EXPECTED_MIB = 256
KILL_AT_MIB = 4096


def start_mirror(archive, bad_file=None):
    def handle_request(handler):
        time.sleep(0.05)
        path = archive / handler.path.split("?")[0].lstrip("/")
        match = re.fullmatch(r"transactions-(\w{8})\.xdr\.gz", path.name)
        if bad_file and match and int(match[1], 16) >= FIRST_BAD_LEDGER:
            return handler.send_reply(200, bad_file)
        handler.send_reply(200, path.read_bytes()) if path.is_file() else handler.send_reply(404)

    return f"http://127.0.0.1:{start_mock_server(handle_request)}"


def check_bug():
    chain_directory = write_chain(CHAIN)
    record_bytes = 60 << 20 if HAS_TRIGGER else 1 << 10
    bad_file = gzip.compress(struct.pack(">I", 0x80000000 | record_bytes) + bytes(record_bytes))
    mirror_flags = ["--mirror", start_mirror(chain_directory / "archive", bad_file), "--mirror", start_mirror(chain_directory / "archive")]
    cluster = QueryCluster(chain_directory, worker_count=1, worker_memory_mb=128, coordinator_flags=mirror_flags).start()
    worker, is_finished, peak_mib = cluster.processes["worker-0"], threading.Event(), 0

    def watch_memory():
        nonlocal peak_mib
        while not is_finished.wait(0.005) and peak_mib <= KILL_AT_MIB:
            peak_mib = max(peak_mib, read_memory_mib(worker.pid))
        if peak_mib > KILL_AT_MIB:
            worker.kill()

    threading.Thread(target=watch_memory, daemon=True).start()
    require_within(lambda: worker.poll() is not None or cluster.get_status().get("state") == "synced", "synced", 120)
    is_finished.set()
    status = cluster.get_status()
    log(f"bad file of {len(bad_file)} bytes; state {status['state']} at {status['watermark']}; rejected files", [mirror["rejected_count"] for mirror in status["mirrors"]])
    log(f"peak anonymous memory of the worker {peak_mib} MiB, expected at most {MAX_EXPECTED_MIB}")
    return peak_mib > MAX_EXPECTED_MIB


run_script(check_bug)
