#!/usr/bin/env python3
"""In the last ledger of an entry's TTL, getLedgerEntries reports it as archived or absent. Stellar RPC and /v1/contracts/ report it as live.

A contract's balance and a temporary entry have liveUntilLedgerSeq 80, and the watermark is 80. With --no-trigger: the watermark is 79.
The script then syncs to 127, and checks the contract balance through its expiry, eviction and restoration.
"""
from harness import *


def check():
    directory, manifest = extract_fixture("contract-balance")
    watermark, source_flags = 80 if HAS_TRIGGER else 79, ["--mirror", directory / "archive", "--meta-source", directory / "lake", "--trusted-hash"]
    node = Node("node", *source_flags, manifest["trusted_hashes"][str(watermark)])
    require(node.require_synced()["watermark"] == watermark, f"the watermark is not {watermark}")
    balance_url = f"{node.url}/v1/contracts/{manifest['holder']}/balances/{manifest['asset']}"
    expiries = {entry["key"]: entry.get("liveUntilLedgerSeq") for entry in get_rpc_result(node.url, "getLedgerEntries", {"keys": [manifest["persistent_key"], manifest["temporary_key"]]})["entries"]}
    actual = [expiries.get(manifest[name], "absent") for name in ("persistent_key", "temporary_key")]
    log(f"watermark {watermark}: liveUntilLedgerSeq of the balance and the temporary entry: expected [80, 80], actual {actual}; /v1/contracts/ says {get_json(balance_url)['state']}")
    node.stop()
    node.start(*source_flags, manifest["trusted_hashes"]["127"])
    require(node.wait_for_status(lambda status: status["watermark"] == 127), "the watermark is not 127")
    expected_states = [None] * 68 + [(state, "5.0000000") for state in ["live"] * 11 + ["expired"] * 9 + ["evicted"] * 10] + [(state, "10.0000000") for state in ["live"] * 21 + ["expired"] * 7]
    states = [(reply["state"], reply["balance"]) if (reply := get_json(f"{balance_url}?ledger={ledger}")) else None for ledger in range(2, 128)]
    log("the balance at ledgers 2 to 127 is as expected:", states == expected_states)
    return actual != [80, 80] or states != expected_states


run_script(check)
