#!/usr/bin/env python3
"""S4: with a --network, a missing header file halts the sync below the highest trusted hash that precedes it.

Every checkpoint has a trusted hash, the mirror lacks the header file of 576..639, and the endpoint retains 70 of 703 ledgers.
docs/archives.md expects watermark 575. --no-trigger omits --network.
"""
from harness import *

EXPECTED_WATERMARK = 575


def check_boundary() -> bool:
    chain = generate_chain(ledger_count=703, accounts=50, load=[[0, 1]])
    network = start_network(chain, "5s", "--retention", 70)
    missing_path = get_checkpoint_path("ledger", 639)
    mirror_url = start_proxy(network.url + "/archive", lambda request: missing_path in request.path and request.send_reply(404))
    node = Node("node", "--mirror", mirror_url, "--trusted-hashes", chain / "trusted-hashes.json", *(["--network", network.url] if HAS_TRIGGER else []))
    require(node.wait_for_status(lambda status: status["state"] == "halted"), "the node does not halt")
    node.wait_for_status(lambda status: status["watermark"] >= EXPECTED_WATERMARK, 15)
    status = node.get_status()
    log(f"watermark {status['watermark']}, boundary {status['halt']['boundary']}, settled {status['halt']['settled']}")
    return status["watermark"] < EXPECTED_WATERMARK


run_script(check_boundary)
