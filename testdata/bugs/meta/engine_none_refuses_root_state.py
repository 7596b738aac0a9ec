"""With --engine none, the root state file must not be 400, or a standard archive client cannot find the newest ledger.

The chain is of protocol 11. With --no-trigger, it is of protocol 19.
"""
from harness import *


def check() -> bool:
    node = Node("node", *get_source_flags(generate_chain(ledger_count=511, upgrades=[[0, 11 if HAS_TRIGGER else 19]])), "--engine", "none")
    node.require_synced()
    status_code, body = send_request(node.url + "/archive/.well-known/stellar-history.json")
    log(f"the root state file has status {status_code}: {body[:120]!r}")
    require(status_code in (200, 400), "the status code is neither 200 nor 400")
    return status_code == 400


run_script(check)
