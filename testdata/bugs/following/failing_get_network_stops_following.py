"""S7: the only endpoint is no longer followed if its gateway answers getNetwork with an internal error.

The node has --network-passphrase, and the other methods work. With --no-trigger the error is "method not found".
"""
from typing import Any

from harness import *


def check_following() -> tuple[bool, str]:
    chain = generate_skewed_chain()
    network_url = serve_network(chain)

    def answer_call(_: Handler, call: dict[str, Any]) -> dict[str, Any]:
        if call["method"] == "getNetwork":
            return {"jsonrpc": "2.0", "id": call["id"], "error": {"code": -32603 if HAS_TRIGGER else -32601, "message": "getNetwork is unavailable"}}
        return forward_call(network_url, call)

    passphrase = call_rpc(network_url, "getNetwork")["result"]["passphrase"]
    node = start_node("--mirror", network_url + "/archive", "--network", start_rpc_proxy(answer_call), "--network-passphrase", passphrase)
    return node.wait_while_running(timeout_seconds=30) is not None, describe_status(node.get_status())


run_case(check_following)
