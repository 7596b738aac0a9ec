#!/usr/bin/env python3
"""With --engine none, /readyz is 200 and /v1/watermark has no warning while the node is up to 63 ledgers behind the tip.

The limit is 12 ledgers. --no-trigger uses the default engine.
"""
from harness import *

MAX_LAG_LEDGERS = 12
# The node may have read the tip this many ledgers before the script.
TOLERANCE_LEDGERS = 12


def check_bug() -> list[str]:
    network_url = serve_network(write_chain(SMALL_CHAIN), "400ms")
    node = start_synced_node("--mirror", network_url + "/archive", "--network", network_url, "--engine", "none" if HAS_TRIGGER else "replay")
    violations = []
    for _ in range(30):
        time.sleep(1)
        tip = get_tip(network_url)
        status_code, watermark = send_request(node.url + "/readyz")[0], require_json(node.url + "/v1/watermark")
        if tip - watermark["ledger"] > MAX_LAG_LEDGERS + TOLERANCE_LEDGERS and (status_code == 200 or not watermark["warning"]):
            violations.append(f"the tip is {tip}, /readyz is {status_code}, and /v1/watermark is {watermark}")
    return violations[-3:]


run_script(check_bug)
