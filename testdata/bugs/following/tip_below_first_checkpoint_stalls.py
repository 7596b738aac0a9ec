"""S8: with a tip at ledger 17 and an endpoint whose oldest ledger is 2, the watermark stays 0 without an error. With --no-trigger the oldest ledger is 1."""
from harness import *


def check_watermark():
    chain = generate_chain(ledger_count=63)
    source = Node("source", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 17))
    source.require_synced()

    class EndpointHandler(Handler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            call = json.loads(body)
            _, reply = send_request(urllib.request.Request(source.url + "/rpc", body, {"Content-Type": "application/json"}))
            if HAS_TRIGGER and call["method"] == "getLedgers" and call["params"].get("startLedger") == 1:
                message = "start ledger must be between the oldest ledger: 2 and the latest ledger: 17 for this rpc instance"
                reply = json.dumps({"jsonrpc": "2.0", "id": call["id"], "error": {"code": -32600, "message": message}}).encode()
            elif HAS_TRIGGER:
                reply = re.sub(rb'"oldestLedger": ?1\b', b'"oldestLedger":2', reply)
            self.send_reply(200, reply, {"Content-Type": "application/json"})

    node = Node("node", "--mirror", chain / "archive", "--network", start_server(EndpointHandler))
    status = node.wait_for_status(lambda status: status["watermark"] == 17 or status["errors"], 25)
    log(describe_status(node.get_status()))
    source.stop()
    source.start(*get_source_flags(chain))
    node.wait_for_status(lambda status: status["watermark"] == 63, 15)
    log("with the tip at ledger 63:", describe_status(node.get_status()))
    return not status


run_script(check_watermark)
