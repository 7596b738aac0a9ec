#!/usr/bin/env python3
"""One changed byte in the meta of one --network endpoint halts a node of protocol 26, although the second endpoint has a good copy.

Expected: the node takes ledger 300 from the second endpoint and reaches 310. With --no-trigger both endpoints are correct.
"""
import base64
from typing import Any

from harness import *

CORRUPT_LEDGER = 300


def check_failover() -> tuple[bool, str]:
    chain, hashes = extract_chain("protocol-26")
    endpoint, source = (start_node("--mirror", chain / "archive", "--meta-source", chain / "lake", "--trusted-hash", hashes[ledger]) for ledger in ("1023", "255"))
    assert endpoint.wait_while_running() and source.wait_while_running()
    tip = 270

    def answer_correctly(_: Handler, call: dict[str, Any]) -> dict[str, Any]:
        return forward_with_lag(endpoint.url + "/rpc", call, 1023 - tip)

    def answer_with_corruption(request: Handler, call: dict[str, Any]) -> dict[str, Any]:
        reply = answer_correctly(request, call)
        for ledger in reply.get("result", {}).get("ledgers", []):
            if HAS_TRIGGER and ledger["sequence"] == CORRUPT_LEDGER:
                meta = bytearray(base64.b64decode(ledger["metadataXdr"]))
                meta[meta.rindex((10**9).to_bytes(8, "big")) + 7] ^= 1  # The balance of the created account.
                ledger["metadataXdr"] = base64.b64encode(meta).decode()
        return reply

    node = start_node("--clone-from", source.url, "--mirror", chain / "archive", "--network", start_rpc_proxy(answer_with_corruption), "--network", start_rpc_proxy(answer_correctly))
    assert node.wait_while_running(lambda status: status["watermark"] == tip, 30), describe_status(node.get_status())
    tip = CORRUPT_LEDGER - 2
    for _ in range(45):
        tip += 1
        if node.wait_while_running(lambda status: status["watermark"] >= 310, 1):
            return True, describe_status(node.get_status())
    return False, f"tip {tip}: " + describe_status(node.get_status())


run_case(check_failover)
