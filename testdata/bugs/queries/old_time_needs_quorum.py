"""A store with every segment and no quorum must answer a query for a time far below its watermark, as it does for that time's ledger.

With --no-trigger the queries name the ledger.
"""
from harness import *

LEDGER = 1000


def check() -> list[str]:
    cluster = StorageCluster(write_chain(PUBLIC_CHAIN), store_count=3, replica_count=3)
    cluster.start().require_synced()
    account = find_busiest_account(cluster.get_port("s0", "query"), range(LEDGER - 20, LEDGER))
    close_time = require_json(f"{cluster.url}/v1/ledgers/{LEDGER}")["closed_at"]
    at, to = (f"at={close_time}", f"to_time={close_time}") if HAS_TRIGGER else (f"ledger={LEDGER}", f"to={LEDGER}")
    paths = [f"/v1/accounts/{account}?{at}", f"/v1/accounts/{account}/transactions?{to}", f"/v1/accounts/{account}/statement?{to}"]
    for path in paths:
        require_json(cluster.url + path)
    cluster.kill("c0", "s1", "s2")
    time.sleep(3)
    replies = {path: cluster.query_store("s0", path, timeout_seconds=12) for path in paths}
    return [f"GET {path}: {str(reply)[:140]}" for path, reply in replies.items() if reply[0] != 200]


run_script(check)
