#!/usr/bin/env python3
"""C2, B9: a restarted clone reports a settled halt before it has asked its --clone-from source, so sync --exit-when-synced exits 1.

The clone closes ledgers from meta, is within a segment of the tip, and is below the endpoint's oldest ledger. The source has every ledger.
With --no-trigger the tip is over a segment ahead.
"""
from harness import *


def check_restart():
    network = start_network(generate_chain(ledger_count=703 if HAS_TRIGGER else 895), "3s", "--retention", 100)
    source = Node("source", "--mirror", network.url + "/archive", "--network", network.url)
    source.require_synced()
    ledger = get_json(source.url + "/v1/ledgers/550")
    flags = ["--clone-from", source.url, "--engine", "meta", "--trusted-hash", f"550:{ledger['hash']}", "--content-digest", f"550:{ledger['content_digest']}"]
    exit_codes = []
    for index in range(5):  # The exit races with the retry of the blocked range.
        arguments = ["sync", "--data", WORK_DIRECTORY / f"clone-{index}", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags]
        run_checked(*arguments)
        exit_code, output = run_command(*arguments, "--network", network.url, timeout_seconds=30)
        log(f"exit code {exit_code}: {get_last_lines(output, 1)}")
        exit_codes.append(exit_code)
    return any(exit_code != 0 for exit_code in exit_codes)


run_script(check_restart)
