"""B17, S7: getLedgers alone fails for 45 s with Stellar RPC's error for a full queue, while getLatestLedger works. The endpoint retains every ledger.
Once it has recovered, the node must catch up within seconds.

With --no-trigger every method fails for those 45 s.
"""
from harness import *

OUTAGE_SECONDS = 45


def check():
    network_url, is_failing = serve_network(generate_skewed_chain(), "2s"), threading.Event()

    def handle_call(request, call):
        if is_failing.is_set() and (call["method"] == "getLedgers" or not HAS_TRIGGER):
            return {"jsonrpc": "2.0", "id": call["id"], "error": {"code": -32098, "message": f"rpc queue for {call['method']} surpassed queue limit of 1000 requests"}}
        return forward_call(network_url, call)

    node = start_node("--mirror", network_url + "/archive", "--network", start_rpc_proxy(handle_call), worker_count=int(os.environ.get("WORKER_COUNT", 2)))
    assert node.wait_while_running(lambda status: status["state"] == "synced" and status["watermark"] >= 513), node.read_all_logs()
    is_failing.set()
    time.sleep(OUTAGE_SECONDS)
    is_failing.clear()
    recovery_time, tip = time.monotonic(), get_tip(network_url)
    time.sleep(0 if node.wait_while_running(lambda status: status["watermark"] >= tip, 20) else 0.1)
    log("at most 20 s after the recovery:", describe_status(node.get_status()))
    status = node.wait_while_running(lambda status: status["watermark"] >= tip, 90)
    delay = time.monotonic() - recovery_time
    return delay < 15, f"ledger {tip}, the tip at the recovery, was synced {delay:.0f} s later; {describe_status(status)}"


run_case(check)
