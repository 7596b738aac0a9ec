#!/usr/bin/env python3
"""A cloned node of protocol 26 that follows --network halts after downtime, although the endpoint has every ledger.

The node is stopped at ledger 300 and restarted when the tip is 1000. Expected: it reaches ledger 1000.
With --no-trigger the node stays up while the tip advances.
"""
from harness import *


def check_restart() -> tuple[bool, str]:
    chain, hashes = extract_chain("protocol-26")
    endpoint, source = (start_node("--mirror", chain / "archive", "--meta-source", chain / "lake", "--trusted-hash", hashes[ledger]) for ledger in ("1023", "255"))
    assert endpoint.wait_while_running() and source.wait_while_running()
    tip = 270
    network_url = start_rpc_proxy(lambda _, call: forward_with_lag(endpoint.url + "/rpc", call, 1023 - tip))
    node = start_node("--clone-from", source.url, "--mirror", chain / "archive", "--network", network_url)
    assert node.wait_while_running(lambda status: status["watermark"] == tip, 30), describe_status(node.get_status())
    tip = 300
    assert node.wait_while_running(lambda status: status["watermark"] == tip, 30), describe_status(node.get_status())
    if HAS_TRIGGER:
        node.stop()
        tip = 1000
        node.start_again()
    while tip < 1000:
        tip += 20
        node.wait_while_running(lambda status: status["watermark"] == tip, 5)
    status = node.wait_while_running(lambda status: status["watermark"] == tip, 40)
    return status is not None, f"tip {tip}: " + describe_status(node.get_status())


run_case(check_restart)
