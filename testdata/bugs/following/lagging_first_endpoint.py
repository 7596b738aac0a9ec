"""S7, B17, W8: the first --network endpoint keeps advancing, 3 ledgers behind the second. The node must reach the highest tip and be ready.

With --no-trigger the same two endpoints are given in the other order.
"""
from harness import *

LAG_LEDGERS = int(os.environ.get("LAG_LEDGERS", 3))


def check():
    network_url = serve_network(generate_skewed_chain(), "1s")
    wait_deadline = time.monotonic() + 120
    while call_rpc(network_url, "getHealth")["result"]["oldestLedger"] > get_tip(network_url) - LAG_LEDGERS and time.monotonic() < wait_deadline:
        time.sleep(0.5)
    lagging_url = start_rpc_proxy(lambda request, call: forward_with_lag(network_url, call, LAG_LEDGERS))
    urls = [lagging_url, network_url] if HAS_TRIGGER else [network_url, lagging_url]
    node = start_node("--mirror", network_url + "/archive", "--network", urls[0], "--network", urls[1], worker_count=3)
    assert node.wait_while_running(lambda status: status["watermark"] >= 511), node.read_all_logs()
    samples = []
    for _ in range(120):
        time.sleep(0.5)
        status = node.get_status()
        samples.append((status["state"], send_request(node.url + "/readyz")[0], get_tip(network_url) - status["watermark"]))
    ready_count = sum(code == 200 for _, code, _ in samples)
    log(describe_status(status), "; getHealth:", call_rpc(node.url + "/rpc", "getHealth"))
    return ready_count > len(samples) / 2, (f"over 60 s: states {sorted({state for state, _, _ in samples})}, /readyz 200 in {ready_count} of {len(samples)} samples, "
                                            f"least lag behind the highest endpoint {min(lag for _, _, lag in samples)} ledgers")


run_case(check)
