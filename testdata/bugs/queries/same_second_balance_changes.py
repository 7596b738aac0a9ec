#!/usr/bin/env python3
"""A balance at the watermark's close time changes when the next ledger closes within the same second.

From protocol 30 (CAP-88) close times increase by at least 1 ms, so two ledgers can have one closeTime.
Ledger 63 closes at T + 100 ms, and ledger 64, with a payment of 500 XLM, at T + 500 ms. The node syncs to 63, and then to 127.
Expected: ?at=T+999ms is refused with 409 at watermark 63, or has the same answer at both watermarks.
With --no-trigger: ledger 64 closes at T + 1,500 ms.
"""
import json

from harness import *


def find_violations():
    directory, manifest = extract_fixture("same-second" if HAS_TRIGGER else "next-second")
    source_flags = ["--mirror", directory / "archive", "--meta-source", f"file://{directory}/lake"]
    node = start_final_node(*source_flags, "--trusted-hash", manifest["first_trusted_hash"])
    require(node.status["watermark"] == 63, f"watermark is {node.status['watermark']}, expected 63")
    time_text = require_json(node.url + "/v1/ledgers/63")["closed_at"][:len("2024-01-31T23:59:59")] + ".999Z"
    path = f"/v1/accounts/{manifest['customer']}?at={time_text}"
    status_code, body = send_request(node.url + path, timeout_seconds=30)
    require(status_code in (200, 409), f"GET {path}: status {status_code}, expected 200 or 409")
    node.stop()

    node = start_final_node(*source_flags, "--trusted-hash", manifest["trusted_hash"], directory=node.directory)
    require_within(lambda: (node.get_final_status() or {}).get("watermark") == 127, "the watermark is 127", timeout_seconds=90)
    if status_code == 409:
        return []
    earlier, later = [(reply["ledger"], reply["balances"][0]["balance"]) for reply in (json.loads(body), require_json(node.url + path))]
    return [] if earlier == later else [f"at={time_text}: (ledger, balance) is {earlier} at watermark 63 and {later} at watermark 127"]


run_script(find_violations)
