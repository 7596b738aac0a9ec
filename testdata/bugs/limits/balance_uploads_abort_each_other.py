"""Concurrent small bodies of POST /v1/balances that take 1.5 s to upload get 503 from an idle store (L1, L3).

16 clients each send 200 accounts, about 12 kB, with chunked encoding. With --no-trigger they state Content-Length.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

CLIENT_COUNT, ACCOUNT_COUNT, PART_COUNT, UPLOAD_SECONDS = 16, 200, 10, 1.5


def post_balances(address: str, body: bytes) -> int:
    part_bytes = len(body) // PART_COUNT + 1
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.putrequest("POST", "/v1/balances")
        connection.putheader(*(("Transfer-Encoding", "chunked") if HAS_TRIGGER else ("Content-Length", len(body))))
        connection.endheaders()
        with contextlib.suppress(ConnectionError):
            for offset in range(0, len(body), part_bytes):
                part = body[offset:offset + part_bytes]
                connection.send(b"%x\r\n%s\r\n" % (len(part), part) if HAS_TRIGGER else part)
                time.sleep(UPLOAD_SECONDS / PART_COUNT)
            connection.send(b"0\r\n\r\n" if HAS_TRIGGER else b"")
        response = connection.getresponse()
        response.read()
        return response.status


def check() -> bool:
    node = Node("node", *get_source_flags(generate_chain(ledger_count=127)), "--query-memory-mb", 1024)
    node.require_synced()
    account = re.search(r"G[A-Z2-7]{55}", send_request(node.url + "/v1/ledgers/100/transactions")[1].decode())[0]
    body = json.dumps({"accounts": [account] * ACCOUNT_COUNT}).encode()
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        status_codes = sorted(pool.map(lambda _: post_balances(node.address, body), range(CLIENT_COUNT)))
    log(f"bodies of {len(body)} bytes: {status_codes}")
    require(set(status_codes) <= {200, 503}, "a status code is neither 200 nor 503")
    return 503 in status_codes


run_script(check)
