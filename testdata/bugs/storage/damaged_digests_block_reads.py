#!/usr/bin/env python3
"""W3: after one flipped bit in its file digests, a store without a leader answers 503 for stitched ledgers that it and a running peer hold.

With --no-trigger the file is intact. --truncate empties the file instead, as a power loss may, since it is never synced.
"""
from harness import *


def check() -> bool:
    cluster = Cluster("cluster", *get_source_flags(generate_chain(ledger_count=1023)), store_count=2).start()
    cluster.require_synced()
    time.sleep(3)
    cluster.kill("coordinator-0")
    cluster.stop("store-0")
    if HAS_TRIGGER:
        path = cluster.directory / "store-0/digests"
        content = bytearray(path.read_bytes())
        content[80] ^= 1
        path.write_bytes(b"" if "--truncate" in sys.argv else content)
    cluster.start("store-0")
    require(wait_until(lambda: get_json(cluster.url + "/v1/ledgers/50"), 20), "store-0 does not serve ledger 50")
    expected = send_request(cluster.get_url("store-1", "query") + "/v1/ledgers/700")
    require(expected[0] == 200, "store-1 does not serve ledger 700")
    is_served = wait_until(lambda: send_request(cluster.url + "/v1/ledgers/700") == expected, 10)
    log("store-0, ledger 700:", str(send_request(cluster.url + "/v1/ledgers/700"))[:200])
    return not is_served


run_script(check)
