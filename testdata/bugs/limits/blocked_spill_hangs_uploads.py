"""Concurrent chunked bodies of 12 kB get no reply from a store whose disk blocks writes (D2, L1).

--no-trigger leaves the disk working.
"""
from concurrent.futures import ThreadPoolExecutor

from blocked_spill_stops_queries import block_writes
from harness import *

CLIENT_COUNT, TIMEOUT_SECONDS = 10, 20


def post_balances(address: str, body: bytes) -> int:
    def generate_parts():
        yield body[:-10]
        time.sleep(0.5)
        yield body[-10:]

    with contextlib.closing(http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)) as connection, contextlib.suppress(TimeoutError):
        connection.request("POST", "/v1/balances", generate_parts())
        return connection.getresponse().status
    return 0


def check_uploads() -> bool:
    cluster = Cluster("node", *get_source_flags(generate_chain(ledger_count=127)), worker_count=1)
    cluster.start().require_synced()
    account = re.search(r"G[A-Z2-7]{55}", send_request(cluster.url + "/v1/ledgers/100/transactions")[1].decode())[0]
    body = json.dumps({"accounts": [account] * 200}).encode()
    time.sleep(2)
    block_writes(cluster.processes["store-0"].pid)
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        status_codes = sorted(pool.map(lambda _: post_balances(urlsplit(cluster.url).netloc, body), range(CLIENT_COUNT)))
    log(f"status codes, 0 for no reply within {TIMEOUT_SECONDS} s: {status_codes}")
    return set(status_codes) != {200}


run_script(check_uploads)
