#!/usr/bin/env python3
"""S7, S8: the URL of --network leads to another network with a higher tip for 3 s. The node then never follows again, and has no error.

operations.md: "An endpoint of another chain is an error in status, and is not followed".
With --no-trigger the URL answers 502 for those 3 s. --restart also restarts sync afterwards. --second-endpoint adds an endpoint that is always right.
--lower-tip gives the other network a lower tip, and requires only that the node is synced again.
--balanced sends getNetwork to the right network throughout. With --no-get-network the other network does not offer it.
"""
import http.server
import threading

from harness import *

MISROUTE_SECONDS, OBSERVATION_SECONDS = 3, int(os.environ.get("OBSERVATION_SECONDS", 35))


def start_proxy(upstream_urls: list[str]) -> str:
    """Forwards each POST to the present upstream_urls[0]. upstream_urls[1] is the right network."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_: object) -> None:
            pass

        def do_POST(self) -> None:
            url, call = upstream_urls[0], self.rfile.read(int(self.headers["Content-Length"]))
            if "--balanced" in sys.argv and b"getNetwork" in call:
                url = upstream_urls[1]
            if "--no-get-network" in sys.argv and url != upstream_urls[1]:
                call = call.replace(b"getNetwork", b"unknownMethod")
            status_code, body = send_request(urllib.request.Request(url, call, {"Content-Type": "application/json"}))
            with contextlib.suppress(OSError):
                self.send_response(status_code or 502)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", allocate_port()), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def call_network(url: str, method: str) -> dict:
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method}).encode()
    return json.loads(send_request(urllib.request.Request(url, body, {"Content-Type": "application/json"}))[1])["result"]


def check() -> bool:
    network = start_network(generate_chain(ledger_count=511), "300ms")
    other_network = start_network(generate_chain("other-chain", 127 if "--lower-tip" in sys.argv else 4095, seed=9), "300ms", name="other-network")
    require(call_network(network.url, "getNetwork")["passphrase"] != call_network(other_network.url, "getNetwork")["passphrase"], "the passphrases are equal")
    upstream_urls = [network.url, network.url]
    flags = ["--mirror", network.url + "/archive", "--network", start_proxy(upstream_urls), *(["--network", network.url] if "--second-endpoint" in sys.argv else [])]
    node = Node("node", *flags)
    node.require_synced()
    time.sleep(1)
    upstream_urls[0] = other_network.url if HAS_TRIGGER else f"http://127.0.0.1:{allocate_port()}"
    time.sleep(MISROUTE_SECONDS)
    upstream_urls[0] = network.url
    if "--restart" in sys.argv:
        node.stop()
        node.start(*flags)
    expected_ledger = call_network(network.url, "getLatestLedger")["sequence"] + 60
    # The mirror alone can supply a checkpoint ledger.
    has_recovered = node.wait_for_status(lambda status: status["state"] == "synced" and status["watermark"] >= expected_ledger and status["watermark"] % 64 != 63, OBSERVATION_SECONDS)
    log(f"tip {call_network(network.url, 'getLatestLedger')['sequence']}, exit code {node.process.poll()}, /readyz {send_request(node.url + '/readyz')[0]},", describe_status(node.get_status()))
    if node.process.poll() is not None:
        log(get_last_lines(node.read_log()))
    return not has_recovered


run_script(check)
