#!/usr/bin/env python3
"""S7, Q9: the current endpoint answers 30% of the requests with 502, beside one that lags. Followers fall behind its tip.

With --no-trigger the node has only the endpoint that fails.
"""
from harness import *

LAG_LEDGERS = 40


def check() -> tuple[bool, str]:
    network_url, is_failing = serve_network(generate_skewed_chain(), "200ms"), threading.Event()
    current_url = start_rpc_proxy(lambda request, call: request.send_reply(502) if is_failing.is_set() and random.random() < 0.3 else forward_call(network_url, call))
    lagging_url = start_rpc_proxy(lambda request, call: forward_with_lag(network_url, call, LAG_LEDGERS))
    node = start_node("--mirror", network_url + "/archive", *(["--network", lagging_url] if HAS_TRIGGER else []), "--network", current_url)
    assert node.wait_while_running(), node.read_all_logs()
    time.sleep(2)
    is_failing.set()
    lags = []
    for _ in range(200):
        time.sleep(0.25)
        lags.append(get_tip(network_url) - node.wait_while_running(lambda status: True)["watermark"])
    lags.sort()
    return lags[180] <= 4, f"lag in ledgers: median {lags[100]}, 90th percentile {lags[180]}, maximum {lags[-1]}"


run_case(check)
