"""B5, B6, W8, S5: a worker that was cut off reports its old failure, and the synced node halts permanently.

w0 loses the coordinator and the mirror while it replays the last, partial segment, and its lease fails after
transient_timeout. w1 completes the sync. Then the partition of w0 ends.
Expected: the node stays synced. --no-trigger restarts w0 before the partition ends, which discards the result.
"""
import http.server

from common import *

TARGET = 1983  # Ends a checkpoint, but no segment of 256 ledgers.
LAST_FILE = f"transactions-{TARGET:08x}"


def main(is_triggered: bool) -> bool:
    CHAIN["ledgers"] = TARGET
    # The defaults of both timeouts are equal too: 5 minutes.
    cluster = Cluster(coordinator_count=1, init_flags=["--transient-timeout", "4s", "--publish-grace", "4s"])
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

    cluster.kill_nodes("mirror")
    http.server.ThreadingHTTPServer.request_queue_size = 256
    mirror = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.get_port("mirror")), MirrorHandler)
    threading.Thread(target=mirror.serve_forever, daemon=True).start()
    cluster.start_nodes("c0", *cluster.stores, "w0")
    require_value(wait_until(lambda: "outcome=no_good_copy" in (cluster.directory / "w0.log").read_text(), 60), "the lease of w0 fails")
    is_mirror_reachable.set()
    cluster.start_nodes("w1")
    log_message("during the partition:", summarize_status(cluster.wait_until_synced()))
    if not is_triggered:
        cluster.kill_nodes("w0")
        cluster.start_nodes("w0")
    proxy.reset_connections()
    require_value(cluster.wait_for_status(lambda status: len(status["workers"]) == 2, 40), "w0 reconnects")
    time.sleep(20)
    status = require_value(cluster.get_status(), "the node reports its status")
    log_message("20 s after the partition:", summarize_status(status), status.get("halt"))
    log_message("status --wait exits", cluster.run_command("status", "--wait", "--timeout", "5s", "--node", cluster.get_url("s0-query")).returncode)
    return status["state"] != "synced"


run_script(main)
