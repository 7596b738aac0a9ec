"""S7, W8, Q9: the leader never hears an endpoint that answers over 500 ms after another, however far that one lags.

The first endpoint lags by 40 ledgers and answers at once. The second is current and answers in 700 ms.
--frozen stops the first endpoint at one ledger instead. --no-trigger gives the second a latency of 200 ms.
"""
import http.server
from collections.abc import Callable

from harness import *

LAG_LEDGERS = 40


def start_endpoint(answer_call: Callable[[dict], dict]) -> str:
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = json.dumps(answer_call(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))).encode()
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
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def answer_up_to(port: int, call: dict, latest: int) -> dict:
    """Answers call as an endpoint that has ingested the ledgers of the network at port up to latest."""
    health, reply = call_rpc(get_local_url(port, "/rpc"), "getHealth")["result"], {"jsonrpc": "2.0", "id": call["id"]}
    if call["method"] == "getHealth":
        return {**reply, "result": {**health, "latestLedger": latest}}
    if call["method"] == "getLatestLedger":
        ledger = call_rpc(get_local_url(port, "/rpc"), "getLedgers", {"startLedger": latest, "pagination": {"limit": 1}})["result"]["ledgers"][0]
        return {**reply, "result": {"id": ledger["hash"], "sequence": latest, "protocolVersion": 19}}
    if call["method"] == "getLedgers" and not health["oldestLedger"] <= call["params"]["startLedger"] <= latest:
        return {**reply, "error": {"code": -32600, "message": f"start ledger ({call['params']['startLedger']}) must be between the oldest ledger: "
                                                              f"{health['oldestLedger']} and the latest ledger: {latest} for this rpc instance"}}
    reply = send_json_request(get_local_url(port, "/rpc"), call)[1]
    if call["method"] == "getLedgers" and (result := reply.get("result")):
        result["ledgers"] = [ledger for ledger in result["ledgers"] if ledger["sequence"] <= latest]
        result.update(latestLedger=latest, cursor=str(result["ledgers"][-1]["sequence"]))
    return reply


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, close_interval="500ms", has_network=False)
    port, first_tip = cluster.get_port("network"), cluster.get_tip()

    def answer_late(call: dict) -> dict:
        time.sleep(0.7 if HAS_TRIGGER else 0.2)
        return send_json_request(get_local_url(port, "/rpc"), call)[1]

    lag_ledgers, frozen_ledger = 0 if "--frozen" in sys.argv else LAG_LEDGERS, 0
    lagging_url = start_endpoint(lambda call: answer_up_to(port, call, frozen_ledger or max(first_tip, cluster.get_tip() - lag_ledgers)))
    cluster.extra_flags["c"] = ["--network", lagging_url, "--network", start_endpoint(answer_late)]
    require(wait_until(lambda: cluster.get_tip() > first_tip + lag_ledgers, 60), "the network advances")
    cluster.start()
    cluster.require_synced()
    if "--frozen" in sys.argv:
        frozen_ledger = advance_watermark(cluster, 8)
        time.sleep(35)  # The leader doubts a tip that has not changed for 30 s.
    is_current = cluster.wait_for_status(lambda status: status["state"] == "synced" and cluster.get_tip() - status["watermark"] <= 12, 30)
    status = cluster.get_status()
    log(f"tip {cluster.get_tip()}, lag_ledgers {status['lag_ledgers']}, /readyz {cluster.query_store('s0', '/readyz')[0]}:", describe_status(status))
    return not is_current


run_script(main)
