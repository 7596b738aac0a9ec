#!/usr/bin/env python3
"""One failed getHealth of the current endpoint makes a current node refuse, if a second endpoint is unhealthy.

Promise: /readyz is 200 within 12 ledgers of a tip that a healthy endpoint gave in the last 15 s (docs/api.md, Probes), and Horizon's routes
refuse only if the node is behind (docs/horizon.md).
Trigger: the second endpoint says that it is not healthy, as while it catches up. Every third getHealth of the first has the HTTP status 502.
Expected: /readyz and /horizon/health stay 200, since each poll gets the tip from the first. Actual: both are 503 after each such failure.
With --no-trigger the node has only the first endpoint, with the same failures.
"""
import itertools

from harness import *

OBSERVATION_SECONDS = 40


def find_violations() -> list[str]:
    network_url = serve_network(generate_chain(ledger_count=255), "2s")
    health_indexes = itertools.count(1)

    def serve_current(request: Any, call: dict[str, Any]) -> Any:
        if call["method"] == "getHealth" and next(health_indexes) % 3 == 0:
            request.send_reply(502, b"", {})
            return True
        return forward_call(network_url, call)

    def serve_unhealthy(_: Any, call: dict[str, Any]) -> Any:
        if call["method"] == "getHealth":
            return {"jsonrpc": "2.0", "id": call["id"], "error": {"code": -32603, "message": "latency since last known ledger closed is too high"}}
        return forward_with_lag(network_url, call, 2)

    require_within(lambda: get_tip(network_url) >= 259, "the network closes four ledgers")
    handlers = [serve_current, serve_unhealthy] if HAS_TRIGGER else [serve_current]
    node = start_synced_node("--mirror", network_url + "/archive", *(part for serve in handlers for part in ("--network", start_rpc_proxy(serve))))
    deadline, sample_count, refusals = time.monotonic() + OBSERVATION_SECONDS, 0, []
    while time.monotonic() < deadline:
        status_code, body = send_request(node.url + "/readyz")
        sample_count += 1
        if status_code != 200:
            refusals.append((body, "health", send_request(node.url + "/horizon/health")[0], "lag", get_tip(network_url) - node.get_status()["watermark"]))
        time.sleep(0.1)
    return [f"expected no refusal, actual {len(refusals)} of {sample_count}, such as {refusals[0]}"] if refusals else []


run_script(find_violations)
