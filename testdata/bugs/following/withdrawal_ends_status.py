#!/usr/bin/env python3
"""G1: one of two stores is down, and the current --network endpoint fails beside one that lags by 25 s. Status and RPC then end until the store returns.

With --no-trigger both endpoints keep answering.
"""
from harness import *

LAG_LEDGERS = 25


def check() -> tuple[bool, str]:
    network_url, is_failing = serve_network(generate_skewed_chain(), "1s"), threading.Event()
    current_url = start_rpc_proxy(lambda request, call: request.send_reply(502) if is_failing.is_set() else forward_call(network_url, call))
    lagging_url = start_rpc_proxy(lambda request, call: forward_with_lag(network_url, call, LAG_LEDGERS))
    while call_rpc(network_url, "getHealth")["result"]["oldestLedger"] > get_tip(network_url) - LAG_LEDGERS:
        time.sleep(0.5)
    node = start_node("--mirror", network_url + "/archive", "--network", current_url, "--network", lagging_url, "--stores", 2)
    assert node.wait_while_running(), node.read_all_logs()
    os.kill(max(node.list_child_pids("store")), signal.SIGSTOP)
    time.sleep(12)
    assert node.wait_while_running(lambda status: not all(store["connected"] for store in status["stores"]), 30), "no status lists the paused store as disconnected"
    if HAS_TRIGGER:
        is_failing.set()
    time.sleep(21)
    status = node.wait_while_running(lambda status: True, 15)
    log([line[-250:] for line in node.read_all_logs().splitlines() if "leadership ended" in line])
    return status is not None, describe_status(status) if status else f"{send_request(node.url + '/v1/status')}, getLatestLedger {call_rpc(node.url + '/rpc', 'getLatestLedger')}"


run_case(check)
