#!/usr/bin/env python3
"""Known bug a-l 16: the newest request for a deep derived bucket always gets the slot, so an older one never does.

One store with two cores, and so one slot. Each client requests one bucket of level 5 again as soon as it has received it.
Trigger: nine such clients; some wait for tens of seconds while the others are served hundreds of times. Control: one client.
"""
import threading
from harness import *

CHAIN = {"seed": 15, "ledgers": 3583, "accounts": 100000, "failed_tx_fraction": 0.01, "load": [[0, 20], [1, 20]]}
DURATION_SECONDS = 40


def check():
    node = StorageCluster(write_chain(CHAIN), store_count=1, replica_count=1)
    node.start()
    node.require_synced()
    states = [json.loads((node.chain / "archive" / get_checkpoint_path("history", ledger)).read_text()) for ledger in (3135, 2623, 3583) * 3]
    paths = ["/archive/" + get_bucket_path(state["currentBuckets"][5]["curr"]) for state in states][: 9 if HAS_TRIGGER else 1]
    latencies, deadline = [[] for _ in paths], time.monotonic() + DURATION_SECONDS

    def run_client(index):
        while (start := time.monotonic()) < deadline:
            code, _ = send_request(node.get_url("s0", "query") + paths[index], timeout_seconds=2 * DURATION_SECONDS)
            latencies[index].append((time.monotonic() - start, code))

    threads = [threading.Thread(target=run_client, args=(index,)) for index in range(len(paths))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    for index, values in enumerate(latencies):
        log(f"client {index}: {len(values)} replies with codes {sorted({code for _, code in values})}, median {sorted(values)[len(values) // 2][0]:.2f} s, longest {max(values)[0]:.2f} s")
    return any(max(values)[0] > 10 for values in latencies)  # The mirror client gives up after 10 s.


run_script(check)
