#!/usr/bin/env python3
"""C2, B17: a node restored without a mirror follows an endpoint that no longer retains the start of the last segment.

Its follower waits 20 s for a state file, which a backup does not have. With --no-trigger the endpoint retains the whole segment.
"""
from harness import *


def check() -> tuple[bool, str]:
    network_url = serve_network(generate_skewed_chain(703), "2s", retention=100 if HAS_TRIGGER else 400)
    source, backup = start_node("--mirror", network_url + "/archive", "--network", network_url), create_directory() / "backup"
    assert source.wait_while_running(), source.read_all_logs()
    run_checked("backup", "--node", source.url, "--output", backup)
    ledger = json.loads(send_request(source.url + "/v1/ledgers/550")[1])
    clone = start_node("--clone-from", backup, "--network", network_url, "--trusted-hash", f"550:{ledger['hash']}", "--content-digest", f"550:{ledger['content_digest']}")
    assert clone.wait_while_running(lambda status: status["watermark"] >= 511), clone.read_all_logs()
    tip = get_tip(network_url)
    return bool(clone.wait_while_running(lambda status: status["watermark"] > tip, 15)), describe_status(clone.get_status())


run_case(check)
