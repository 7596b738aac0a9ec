#!/usr/bin/env python3
"""S8: while an endpoint stays unhealthy, each poll lists that error as resolved, and the entries evict the errors that did end.

The proxy answers getHealth as Stellar RPC does when it lags: the message has the latency. First it is unhealthy for another reason, and recovers.
With --no-trigger the message has a constant latency.
"""
from harness import *


def check() -> tuple[bool, str]:
    network_url, get_message = serve_network(generate_skewed_chain(), "1s"), [None]

    def handle_call(request, call):
        if call["method"] == "getHealth" and get_message[0]:
            return {"jsonrpc": "2.0", "id": call["id"], "error": {"code": -32603, "message": get_message[0]()}}
        return forward_call(network_url, call)

    def has_error(status, key, text):
        return any(text in error["message"] for error in status[key])

    node = start_node("--mirror", network_url + "/archive", "--network", start_rpc_proxy(handle_call))
    assert node.wait_while_running()
    get_message[0] = lambda: "data stores are not initialized"
    assert node.wait_while_running(lambda status: has_error(status, "errors", "not initialized"))
    get_message[0] = None
    assert node.wait_while_running(lambda status: not status["errors"])
    start_time = time.monotonic()
    get_message[0] = lambda: f"latency ({31 + HAS_TRIGGER * (time.monotonic() - start_time):.3f}s) since last known ledger closed is too high (>30s)"
    assert node.wait_while_running(lambda status: has_error(status, "errors", "latency"))
    node.wait_while_running(lambda status: len(status["resolved_errors"]) >= 100 and not has_error(status, "resolved_errors", "not initialized"), int(os.environ.get("UNHEALTHY_SECONDS", 30)))
    status = node.get_status()
    assert has_error(status, "errors", "latency")
    false_count = sum("latency" in error["message"] for error in status["resolved_errors"])
    return false_count == 0, (f"after {time.monotonic() - start_time:.0f} s the endpoint is still unhealthy, and {false_count} resolved errors name that; "
                              f"the error that ended is listed: {has_error(status, 'resolved_errors', 'not initialized')}")


run_case(check)
