"""B10, B12, B14, S5: after a short lack of buckets, one follower replays the whole history while the other workers are idle.

A new node has a network. The mirror answers 404 for buckets during the first seconds, as while it is being filled.
Expected: once the 20 s of the scheduler's badStartTimeout have passed, the idle workers get chunks.
--no-trigger serves the buckets from the start. --no-network has the same fault on a node without a network.
"""
import http.server

from harness import *

MAX_OUTAGE_SECONDS = 10
OBSERVATION_SECONDS = 35
TRANSACTIONS_DELAY_SECONDS = 3.5  # Below the 6 s after which the scheduler copies a stalled lease.


def has_follower_at_genesis(status: dict) -> bool:
    return any(lease["kind"] == "follow" and lease["range"]["first"] == 1 for worker in status["workers"] for lease in worker["leases"] or [])


def main() -> bool:
    PUBLIC_CHAIN.update(ledgers=16383, upgrades=[[0, 19]], load=[[0, 1]], mix="payments")
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=4, close_interval="5s", has_network="--no-network" not in sys.argv)
    has_buckets = threading.Event()

    class MirrorHandler(http.server.SimpleHTTPRequestHandler):
        def __init__(self, *arguments: object) -> None:
            super().__init__(*arguments, directory=str(cluster.chain / "archive"))

        def do_GET(self) -> None:
            if "/bucket/" in self.path and not has_buckets.is_set():
                self.send_error(404)
                return
            if "/transactions/" in self.path:
                time.sleep(TRANSACTIONS_DELAY_SECONDS)  # It limits the rate of each lease.
            super().do_GET()

        def log_message(self, *arguments: object) -> None:
            pass

    cluster.kill("mirror")
    http.server.ThreadingHTTPServer.request_queue_size = 256
    mirror = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.get_port("mirror")), MirrorHandler)
    mirror.handle_error = lambda *_: None  # Workers cancel requests.
    threading.Thread(target=mirror.serve_forever, daemon=True).start()
    if not HAS_TRIGGER:
        has_buckets.set()
    cluster.start()
    require(cluster.wait_for_status(lambda status: status["progress"]["leases"] > 0, 30), "the sync starts")
    if HAS_TRIGGER:
        cluster.wait_for_status(has_follower_at_genesis, MAX_OUTAGE_SECONDS)
    has_buckets.set()
    log("the buckets return:", describe_status(cluster.get_status()))
    if cluster.wait_for_status(lambda status: status["state"] == "synced", OBSERVATION_SECONDS):
        return False
    status = require(cluster.get_status(), "the node reports its status")
    log(f"{OBSERVATION_SECONDS} s later:", describe_status(status))
    idle_count = sum(not worker["leases"] for worker in status["workers"])
    remaining_count = status["target"] - status["progress"]["ledgers_committed"]
    log(f"{idle_count} of 4 workers are idle, and {remaining_count} ledgers remain")
    return idle_count == 3 and remaining_count > 2048


run_script(main)
