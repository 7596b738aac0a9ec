#!/usr/bin/env python3
"""S7, G4: a node follows an endpoint without getNetwork, until the operator adds a second endpoint. It then follows neither.

Both endpoints answer "method not found" for getNetwork. With --second-fails only the first does, and the second gives 502 once it is added.
--no-trigger lets both answer getNetwork.
"""
import http.server

from harness import *


class Endpoint:
    """Forwards calls to the network at port, except getNetwork unless offers_get_network. It answers 502 while is_failing."""

    def __init__(self, port: int, offers_get_network: bool) -> None:
        self.is_failing = False
        endpoint = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                call = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                if endpoint.is_failing:
                    return self.send_error(502)
                if call["method"] == "getNetwork" and not offers_get_network:
                    reply = {"jsonrpc": "2.0", "id": call["id"], "error": {"code": -32601, "message": "method not found"}}
                else:
                    reply = send_json_request(get_local_url(port, "/rpc"), call)[1]
                body = json.dumps(reply).encode()
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_: object) -> None:
                pass

        class Server(http.server.ThreadingHTTPServer):
            def handle_error(self, *_: object) -> None:
                pass

        server = Server(("127.0.0.1", allocate_port()), Handler)
        self.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1, close_interval="300ms", has_network=False)
    port, second_fails = cluster.get_port("network"), "--second-fails" in sys.argv
    first, second = Endpoint(port, not HAS_TRIGGER), Endpoint(port, second_fails or not HAS_TRIGGER)
    cluster.extra_flags["c"] = ["--network", first.url]
    cluster.start()
    cluster.require_synced()
    log("the first endpoint is followed to ledger", advance_watermark(cluster, 10))
    if cluster.run_admin("settings", "set", f"network={first.url}", f"network={second.url}").returncode != 0:
        return False
    second.is_failing = second_fails
    time.sleep(3)
    expected_ledger = cluster.get_tip() + 10
    is_following = cluster.wait_for_status(lambda status: status["watermark"] >= expected_ledger, 30)
    log(f"tip {cluster.get_tip()}:", describe_status(cluster.get_status()))
    return not is_following


run_script(main)
