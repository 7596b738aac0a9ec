#!/usr/bin/env python3
"""C1, C4: a clone with --network and without --trusted-hash halts as other_digest after one failed request to the endpoint.

The source's meta differs from the endpoint's in a value that no hash covers (K9), and the source is intact and fast.
The endpoint answers 503 once, to the first getLedgers for the ledger of --content-digest. With --no-trigger no request fails.
"""
from harness import *

DIGEST_LEDGER = 600


def check_clone(max_failure_count: float = 1):
    chain = generate_skewed_chain(ledger_count=703, load=8)
    lake = write_lake(chain)
    assert run_xdrtool("mutate", lake, DIGEST_LEDGER - 10, DIGEST_LEDGER - 10, "intermediate")
    network_url = serve_network(chain, "1s")
    header_hash = call_rpc(network_url, "getLedgers", {"startLedger": DIGEST_LEDGER, "pagination": {"limit": 1}})["result"]["ledgers"][0]["hash"]
    source = start_node("--mirror", chain / "archive", "--engine", "meta", "--meta-source", lake, "--trusted-hash", f"{DIGEST_LEDGER}:{header_hash}", worker_count=1)
    status = source.wait_while_running()
    assert status and status["watermark"] == DIGEST_LEDGER, source.read_all_logs()
    failed_calls = []

    def handle_call(request, call):
        if HAS_TRIGGER and len(failed_calls) < max_failure_count and call["method"] == "getLedgers" and call["params"].get("startLedger") == DIGEST_LEDGER:
            failed_calls.append(call)
            request.send_reply(503, b"")
            return True
        return forward_call(network_url, call)

    clone = start_node("--engine", "meta", "--clone-from", source.url, "--content-digest", f"{DIGEST_LEDGER}:{status['content_digest']}", "--network", start_rpc_proxy(handle_call))
    status = clone.wait_while_running(lambda status: status["state"] in ("synced", "halted"), 30)
    assert status, clone.read_all_logs()
    if status["state"] == "halted" and not clone.wait_while_running(timeout_seconds=12):
        clone.kill()
        clone.start_again()
        clone.wait_while_running(timeout_seconds=10)
        return False, f"{len(failed_calls)} failed requests, halt {status['halt']['cause']}; after a restart: {describe_status(clone.get_status())}"
    return True, describe_status(status)


if __name__ == "__main__":
    run_case(check_clone)
