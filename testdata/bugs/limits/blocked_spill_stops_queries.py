"""A store whose disk blocks writes stops answering queries once slow replies are spilled (D2).

strace delays each pwrite64 and fsync of the store. Bursts of clients request a ledger, read nothing for a while, and disconnect.
--no-trigger runs the same clients without the delay.
"""
from harness import *

BURST_COUNT, CLIENT_COUNT, PAUSE_SECONDS, PATH = 3, 60, 4, "/v1/ledgers/50"


def block_writes(process_id: int) -> subprocess.Popen:
    calls = "pwrite64,fsync,fdatasync"
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(process_id), "-e", f"trace={calls}", *(["-e", f"inject={calls}:delay_enter=90s"] if HAS_TRIGGER else [])])
    cleanup.callback(kill_process, tracer)
    require(wait_until(lambda: all("TracerPid:\t0\n" not in path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/status")), 10), "strace did not attach")
    return tracer


def check_queries() -> bool:
    chain = generate_chain(ledger_count=63, accounts=5000, load=[[0, 1500]])
    cluster = Cluster("node", *get_source_flags(chain), worker_count=1)
    cluster.extra_flags["store-0"] += ["--query-memory-mb", 128]
    cluster.start().require_synced()
    expected = send_request(cluster.url + PATH)
    require(expected[0] == 200, f"status {expected[0]}, expected 200")
    time.sleep(2)
    block_writes(cluster.processes["store-0"].pid)
    require(send_request(cluster.url + PATH) == expected, "the store does not serve before the slow clients connect")
    for _ in range(BURST_COUNT):
        clients = [socket.create_connection(("127.0.0.1", urlsplit(cluster.url).port)) for _ in range(CLIENT_COUNT)]
        for client in clients:
            client.sendall(f"GET {PATH} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        time.sleep(PAUSE_SECONDS)
        for client in clients:
            client.close()
        time.sleep(1)
    time.sleep(3)
    log("every slow client has disconnected")
    status_codes = []
    for path in (PATH, "/v1/ledgers/2"):
        status_code, body = send_request(cluster.url + path)
        log(path, status_code, body[:160] if status_code != 200 else len(body))
        status_codes.append(status_code)
    return status_codes != [200, 200]


if __name__ == "__main__":
    run_script(check_queries)
