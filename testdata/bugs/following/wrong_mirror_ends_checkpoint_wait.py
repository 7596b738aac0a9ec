#!/usr/bin/env python3
"""S1, S2: a follower waits for a checkpoint that has not closed, and one of two mirrors answers 200 with a JSON body for missing files.

Expected: no halt and no "no good copy" error. With --no-trigger that mirror answers 404.
"""
from harness import *

OLDEST_LEDGER = 514


def check() -> tuple[bool, str]:
    network_url, request_paths = serve_network(generate_skewed_chain(), os.environ.get("CLOSE_INTERVAL", "1s")), []

    class MirrorHandler(Handler):
        def do_GET(self):
            status_code, body = send_request(network_url + "/archive" + self.path)
            request_paths.extend([self.path] * (status_code == 404))
            self.send_reply(*((200, b"{}") if HAS_TRIGGER and status_code == 404 else (status_code, body)))

    def forward_from_oldest(request, call):
        """Answers as a Stellar RPC server that began to ingest at OLDEST_LEDGER."""
        if call["method"] == "getLedgers" and call["params"].get("startLedger", OLDEST_LEDGER) < OLDEST_LEDGER:
            message = f"start ledger must be between the oldest ledger: {OLDEST_LEDGER} and the latest ledger: {get_tip(network_url)} for this rpc instance"
            return {"jsonrpc": "2.0", "id": call["id"], "error": {"code": -32600, "message": message}}
        if "oldestLedger" in (reply := forward_call(network_url, call)).get("result", {}):
            reply["result"]["oldestLedger"] = OLDEST_LEDGER
        return reply

    while get_tip(network_url) < OLDEST_LEDGER:
        time.sleep(0.2)
    node, descriptions = start_node("--mirror", network_url + "/archive", "--mirror", start_server(MirrorHandler), "--network", start_rpc_proxy(forward_from_oldest)), set()
    while get_tip(network_url) < 575 and node.process.poll() is None:
        if status := node.get_status():
            description = f"{status['state']} {status['watermark']} {[error['message'][:300] for error in status['errors']]} {[mirror.get('rejected_files') for mirror in status.get('mirrors', [])]}"
            if description not in descriptions:
                log(description)
            descriptions.add(description)
        time.sleep(1)
    status = node.wait_while_running(lambda status: status["watermark"] >= 575, 30)
    log(len(request_paths), "requests for missing files; exit code", node.process.poll())
    return bool(status) and not any(text.startswith("halted") or "no good copy" in text for text in descriptions), describe_status(node.get_status())


run_case(check)
