#!/usr/bin/env python3
"""C2, C4, B9: a clone that closes ledgers from meta restarts within a segment of the tip, but below the endpoint's oldest ledger.

It halts as `unsupported`, although its --clone-from source has the ledgers. With --no-trigger the tip is over a segment ahead.
"""
from harness import *


def check() -> tuple[bool, str]:
    network_url = serve_network(generate_skewed_chain(703 if HAS_TRIGGER else 895), "2s", retention=100)
    source = start_node("--mirror", network_url + "/archive", "--network", network_url)
    assert source.wait_while_running(), source.read_all_logs()
    ledger = json.loads(send_request(source.url + "/v1/ledgers/550")[1])
    flags = ["--clone-from", source.url, "--engine", "meta", "--trusted-hash", f"550:{ledger['hash']}", "--content-digest", f"550:{ledger['content_digest']}"]
    clone = start_node(*flags)
    assert clone.wait_while_running(), clone.read_all_logs()
    clone.stop()
    clone, tip = start_node(*flags, "--network", network_url, directory=clone.directory), get_tip(network_url)
    return bool(clone.wait_while_running(lambda status: status["watermark"] > tip, 30)), describe_status(clone.get_status())


run_case(check)
