#!/usr/bin/env python3
"""C2, B17: a node restored without a mirror restarts within a segment of the tip, but below the endpoint's oldest ledger.

The first follower of its leader waits 20 s for a state file, although the backup has the ledgers. With --no-trigger the endpoint retains them.
"""
from harness import *


def check() -> tuple[bool, str]:
    network_url = serve_network(generate_skewed_chain(703), "2s", retention=100 if HAS_TRIGGER else 400)
    source, backup = start_node("--mirror", network_url + "/archive", "--network", network_url), create_directory() / "backup"
    assert source.wait_while_running(), source.read_all_logs()
    run_checked("backup", "--node", source.url, "--output", backup)
    ledger = json.loads(send_request(source.url + "/v1/ledgers/550")[1])
    flags = ["--clone-from", backup, "--trusted-hash", f"550:{ledger['hash']}", "--content-digest", f"550:{ledger['content_digest']}"]
    clone = start_node(*flags)
    assert clone.wait_while_running(), clone.read_all_logs()
    clone.stop()
    clone, tip = start_node(*flags, "--network", network_url, directory=clone.directory), get_tip(network_url)
    return bool(clone.wait_while_running(lambda status: status["watermark"] > tip, 15)), describe_status(clone.get_status())


run_case(check)
