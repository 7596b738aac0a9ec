#!/usr/bin/env python3
"""E6: check --engine none exits 0 for a mirror without any bucket or results file, from which sync halts at ledger 0.

With --no-trigger the mirror is complete.
"""
from harness import *


def check() -> bool:
    chain = generate_chain(ledger_count=1023)
    for category in ("bucket", "results") if HAS_TRIGGER else ():
        shutil.rmtree(chain / "archive" / category)
    flags = [*get_source_flags(chain), "--engine", "none"]
    exit_code, output = run_command("check", *flags)
    log(f"check: exit code {exit_code}:", get_last_lines(output, 1))
    if exit_code != 0:
        return not HAS_TRIGGER
    status = Node("node", *flags).wait_for_status(lambda status: status["state"] in ("synced", "halted"))
    require(status, "the node is neither synced nor halted")
    log(describe_status(status))
    return status["state"] == "halted"


run_script(check)
