#!/usr/bin/env python3
"""A client that resumes a large derived bucket never finishes if its timeout is shorter than the derivation.

The client's timeout is half of the time that the store took for the same range before a restart. --no-trigger sets 60 s.
"""
from harness import *

CHAIN = {"seed": 15, "ledgers": 1087, "accounts": 4000000, "zipf": 0, "failed_tx_fraction": 0.01, "load": [[0, 1200], [1, 1200]]}
ATTEMPT_COUNT = 20


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(CHAIN)).start()
    cluster.require_synced(300)
    bucket = json.loads(cluster.send_query("/archive/.well-known/stellar-history.json")[1])["currentBuckets"][5]["curr"]
    path = f"/archive/bucket/{bucket[:2]}/{bucket[2:4]}/{bucket[4:6]}/bucket-{bucket}.xdr.gz"
    cluster.headers, start_time = {"Range": "bytes=1000-"}, time.monotonic()
    expected = cluster.send_query(path, timeout_seconds=60)
    derivation_seconds = time.monotonic() - start_time
    log(f"status {expected[0]}, {len(expected[1])} bytes in {derivation_seconds:.2f} s")
    if expected[0] != 206:
        raise RuntimeError("the reference request has failed")
    kill_process(cluster.processes["store-0"])
    cluster.start("store-0").require_synced()
    for attempt in range(1, ATTEMPT_COUNT + 1):
        if cluster.send_query(path, timeout_seconds=derivation_seconds / 2 if HAS_TRIGGER else 60) == expected:
            log(f"attempt {attempt} has received the range")
            return False
        time.sleep(0.2)
    return True


run_script(check_bug)
