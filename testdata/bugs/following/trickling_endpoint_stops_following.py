#!/usr/bin/env python3
"""Followers stay on a --network endpoint whose link has become slow, although the second endpoint is healthy.

The first endpoint sends 100 bytes a second. Expected: the watermark is within 20 ledgers of the tip again within 40 s.
With --no-trigger it sends nothing, which is detected.
"""
from typing import Any

from harness import *


def check_failover() -> tuple[bool, str]:
    network_url = serve_network(generate_skewed_chain(255, load=20))
    is_slow = False

    def answer_slowly(request: Handler, call: dict[str, Any]) -> Any:
        reply = forward_call(network_url, call)
        if not is_slow:
            return reply
        body = json.dumps(reply).encode()
        request.send_reply(200, headers={"Content-Length": len(body)})
        for offset in range(0, len(body), 100):
            time.sleep(1 if HAS_TRIGGER else 100)
            request.wfile.write(body[offset:offset + 100])
        return True

    node = start_node("--mirror", network_url + "/archive", "--network", start_rpc_proxy(answer_slowly), "--network", network_url)
    assert node.wait_while_running(), describe_status(node.get_status())
    time.sleep(2)
    is_slow = True
    time.sleep(15)
    status = node.wait_while_running(lambda status: status["watermark"] >= get_tip(network_url) - 20, 25)
    return status is not None, f"tip {get_tip(network_url)}: " + describe_status(node.get_status())


run_case(check_failover)
