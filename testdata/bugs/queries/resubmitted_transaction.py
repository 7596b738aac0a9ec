#!/usr/bin/env python3
"""Q1, Q15: a deposit that failed with txBAD_SEQ and succeeded later, under the same hash, is reported as failed, depending on the store.

--no-trigger looks up deposits of the same chain that are in one ledger only.
"""
from harness import *


def find_violations():
    manifest, source_flags = extract_payments_fixture()
    cluster = Cluster("cluster", *source_flags, "--segment-ledgers", 64, store_count=3, worker_memory_mb=512).start()
    for name in cluster.stores:
        cluster.require_synced(90, name)
    ports, proof_path = [cluster.get_port(name, "query") for name in cluster.stores], create_directory() / "proof"
    rows = require_json(get_local_url(ports[0], f"/v1/accounts/{manifest['exchange']}/statement"))["movements"]
    violations = []
    for deposit in manifest["resubmitted" if HAS_TRIGGER else "submitted_once"]:
        transaction_hash, ledger = deposit["hash"], deposit["ledger"]
        credits = [(row["ledger"], row["amount"]) for row in rows if row["transaction_hash"] == transaction_hash]
        require(credits == [(ledger, "500.0000000")], f"the statement has {credits} for {transaction_hash}, expected one credit in ledger {ledger}")
        answers = []
        for port in ports:
            reply = require_json(get_local_url(port, f"/v1/transactions/{transaction_hash}"))
            rpc_status = call_rpc(get_local_url(port, "/rpc"), "getTransaction", {"hash": transaction_hash})["result"]["status"]
            run_binary("proof", "create", transaction_hash, "--node", f"http://127.0.0.1:{port}", "--anchor", 447, "--output", proof_path, check=True).stdout
            proven = json.loads(run_binary("proof", "verify", proof_path, "--trusted-hash", manifest["trusted_hash"], check=True).stdout)
            answers.append((reply["ledger"], reply["result_code"], rpc_status, proven["successful"]))
        if set(answers) != {(ledger, "tx_success", "SUCCESS", True)}:
            violations.append(f"{transaction_hash[:12]} credited 500 XLM in ledger {ledger}; (ledger, result_code, RPC status, proven success) by store: {answers}")
    return violations


run_script(find_violations)
