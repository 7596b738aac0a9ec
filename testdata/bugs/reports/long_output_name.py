#!/usr/bin/env python3
"""--output fails for a file name of 240 bytes, which release 3652da2 writes. With --no-trigger, the name has 200 bytes."""
from harness import *


def check():
    node = Node("node", *get_source_flags(generate_chain(ledger_count=127)))
    node.require_synced()
    output_path = WORK_DIRECTORY / ("a" * (240 if HAS_TRIGGER else 200))
    exit_code, output = run_command("ledger", "--at", "2015-10-01T00:01:00Z", "--node", node.url, "--output", output_path)
    log(f"exit code {exit_code}: {output[-60:]}")
    require(exit_code == 0 or "file name too long" in output, "ledger has failed for another cause")
    return exit_code != 0


run_script(check)
