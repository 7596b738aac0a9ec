"""One slow download of a statement makes every other statement and POST /v1/balances 503 (L3, W8).

The store has --query-memory-mb 128, and the chain 2,500 transactions a ledger. One client reads 250 kB/s.
With --no-trigger, it reads at full speed.
"""
import re
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import *

CHAIN = {"seed": 12, "ledgers": 63, "accounts": 5000, "zipf": 1.3, "load": [[0, 2500], [1, 2500]]}
BYTES_PER_SECOND, BLOCK_BYTES = 250_000, 16 << 10


def download_slowly(url: str, stop_event: threading.Event) -> None:
    with contextlib.suppress(OSError, http.client.HTTPException), urllib.request.urlopen(url, timeout=60) as response:
        while not stop_event.is_set() and response.read(BLOCK_BYTES):
            time.sleep(BLOCK_BYTES / BYTES_PER_SECOND if HAS_TRIGGER else 0)
    log(f"the download outlasted the other requests: {stop_event.is_set()}")


def get_status_code(url: str, body: bytes | None) -> int:
    try:
        with urllib.request.urlopen(url, body, timeout=60) as response:
            return response.status
    except urllib.error.HTTPError as error:
        log(error.read().decode()[:200])
        return error.code


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(CHAIN), store_flags=["--query-memory-mb", os.environ.get("QUERY_MEMORY_MB", 128)]).start()
    cluster.require_synced()
    accounts = re.findall(r'"to":"(G[A-Z2-7]{55})"', cluster.send_query("/v1/ledgers/50/transactions?limit=200")[1].decode())
    account, origin, stop_event = max(accounts, key=accounts.count), f"http://127.0.0.1:{cluster.query_ports[0]}", threading.Event()
    statement_url = f"{origin}/v1/accounts/{account}/statement"
    with ThreadPoolExecutor() as pool:
        pool.submit(download_slowly, statement_url + "?format=csv", stop_event)
        time.sleep(4)
        status_codes = list(pool.map(get_status_code, [statement_url + "?from=60&limit=10", origin + "/v1/balances", origin + "/v1/ledgers/50/transactions", origin + "/v1/ledgers/50"],
                                     [None, json.dumps({"accounts": [account]}).encode(), None, None]))
        stop_event.set()
    log(f"statement, balances, transactions, ledger: {status_codes}")
    return 503 in status_codes


run_script(check_bug)
