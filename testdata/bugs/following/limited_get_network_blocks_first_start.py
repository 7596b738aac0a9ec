#!/usr/bin/env python3
"""S7: a new node never leaves `starting` if its endpoint answers 429 only to getNetwork. With --no-trigger that answer is 500."""
from harness import *


def check() -> tuple[bool, str]:
    network_url = serve_network(generate_skewed_chain())
    proxy_url = start_rpc_proxy(lambda request, call: request.send_reply(429 if HAS_TRIGGER else 500) if call["method"] == "getNetwork" else forward_call(network_url, call))
    node = start_node("--mirror", network_url + "/archive", "--network", proxy_url)
    return bool(node.wait_while_running(lambda status: status["watermark"] > 511, 45)), describe_status(node.get_status())


run_case(check)
