#!/usr/bin/env python3
"""Of two overlapping exports to S3, the earlier moves the root state file backward, and both exit 0 (C8).

With --no-trigger the second export starts after the first has ended.
"""
from harness import *


def check_behavior() -> bool:
    network, s3, is_first_request = start_network(generate_chain(ledger_count=1023), "30ms"), S3Server(), threading.Lock()
    node = Node("node", "--mirror", network.url + "/archive", "--network", network.url)
    node.require_synced()
    results: list[tuple[int | None, int]] = []

    def run_export() -> None:
        exit_code, _ = run_command("export", "--node", node.url, "--output", s3.get_url("archive"))
        results.append((exit_code, json.loads(s3.objects.get("archive/.well-known/stellar-history.json", "{}")).get("currentLedger", 0)))

    def run_later_export() -> None:
        watermark = node.get_status()["watermark"]
        require(node.wait_for_status(lambda status: status["watermark"] >= watermark + 64), "the node does not follow")
        run_export()

    def delay_request(request: Handler) -> None:
        if HAS_TRIGGER and request.command == "PUT" and "/results/" in request.key and is_first_request.acquire(blocking=False):
            run_later_export()

    s3.hook = delay_request
    run_export()
    if not HAS_TRIGGER:
        run_later_export()
    log("exit code and currentLedger after each export:", results)
    return results[1][1] < results[0][1]


run_script(check_behavior)
