#!/usr/bin/env python3
"""C2, C4: a clone without a mirror stalls without an error if its source ends in the checkpoint of the endpoint's oldest ledger.

The source has the ledgers up to 620, and the endpoint those from about 590. With --no-trigger the endpoint retains the whole last segment.
"""
from harness import *


def check_clone():
    chain = generate_chain(ledger_count=703)
    network = start_network(chain, "3s", "--retention", 115 if HAS_TRIGGER else 300)
    source = Node("source", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 620))
    source.require_synced()
    digest = get_json(source.url + "/v1/ledgers/500")["content_digest"]
    clone = Node("clone", "--clone-from", source.url, "--engine", "meta", "--network", network.url, "--content-digest", f"500:{digest}")
    status = clone.wait_until_synced(15)
    log("clone:", describe_status(clone.get_status()))
    return not status


run_script(check_clone)
