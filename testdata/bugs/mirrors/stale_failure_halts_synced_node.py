"""B5, B6, W8, S5: a worker that was cut off reports its old failure, and the synced node halts permanently.

w0 loses the coordinator and the mirror while it replays the last, partial segment, and its lease fails after
transient_timeout. w1 completes the sync. Then the partition of w0 ends.
Expected: the node stays synced. --no-trigger restarts w0 before the partition ends, which discards the result.
"""
import http.server

from harness import *

TARGET = 1983  # Ends a checkpoint, but no segment of 256 ledgers.
LAST_FILE = f"transactions-{TARGET:08x}"


def main() -> bool:
    PUBLIC_CHAIN["ledgers"] = TARGET
    # The defaults of both timeouts are equal too: 5 minutes.
    cluster = NetworkCluster(coordinator_count=1, init_flags=["--transient-timeout", "4s", "--publish-grace", "4s"])
    proxy = TcpProxy(cluster.get_port("c0-proxy"), cluster.get_port("c0"))
    cluster.extra_flags["w0"] = ["--coordinator-addresses", cluster.get_address("c0-proxy")]
    is_mirror_reachable = threading.Event()

    class MirrorHandler(http.server.SimpleHTTPRequestHandler):
        def __init__(self, *arguments: object) -> None:
            super().__init__(*arguments, directory=str(cluster.chain / "archive"))

        def do_GET(self) -> None:
            if LAST_FILE in self.path and not is_mirror_reachable.is_set():
                proxy.is_blocked = True  # The connection closes without a reply.
            else:
                super().do_GET()

        def log_message(self, *arguments: object) -> None:
            pass

    cluster.kill("mirror")
    http.server.ThreadingHTTPServer.request_queue_size = 256
    mirror = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.get_port("mirror")), MirrorHandler)
    threading.Thread(target=mirror.serve_forever, daemon=True).start()
    cluster.start("c0", *cluster.stores, "w0")
    require(wait_until(lambda: "outcome=no_good_copy" in (cluster.directory / "w0.log").read_text(), 60), "the lease of w0 fails")
    is_mirror_reachable.set()
    cluster.start("w1")
    log("during the partition:", describe_status(cluster.require_synced()))
    if not HAS_TRIGGER:
        cluster.kill("w0")
        cluster.start("w0")
    proxy.reset_connections()
    require(cluster.wait_for_status(lambda status: len(status["workers"]) == 2, 40), "w0 reconnects")
    time.sleep(20)
    status = require(cluster.get_status(), "the node reports its status")
    log("20 s after the partition:", describe_status(status), status.get("halt"))
    log("status --wait exits", run_binary("status", "--wait", "--timeout", "5s", "--node", cluster.get_url("s0-query")).returncode)
    return status["state"] != "synced"


run_script(main)
