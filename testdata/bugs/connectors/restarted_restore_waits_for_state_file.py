#!/usr/bin/env python3
"""C2, B17: a node restored without a mirror restarts within a segment of the tip, but below the endpoint's oldest ledger.

The first follower of its leader waits 20 s for a state file, although the backup has the ledgers. With --no-trigger the endpoint retains them.
"""
from common import *


def check() -> tuple[bool, str]:
    network_url = start_network(generate_chain(703), "2s", retention=100 if HAS_TRIGGER else 400)
    source, backup = Node("--mirror", network_url + "/archive", "--network", network_url), create_directory() / "backup"
    assert source.wait_until(), source.read_logs()
    require_success("backup", "--node", source.url, "--output", backup)
    ledger = json.loads(fetch(source.url + "/v1/ledgers/550")[1])
    flags = ["--clone-from", backup, "--trusted-hash", f"550:{ledger['hash']}", "--content-digest", f"550:{ledger['content_digest']}"]
    clone = Node(*flags)
    assert clone.wait_until(), clone.read_logs()
    clone.stop()
    clone, tip = Node(*flags, "--network", network_url, data_directory=clone.data_directory), get_tip(network_url)
    return bool(clone.wait_until(lambda status: status["watermark"] > tip, 15)), describe_status(clone.get_status())


run_case(check)
