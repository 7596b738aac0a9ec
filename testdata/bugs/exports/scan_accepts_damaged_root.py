#!/usr/bin/env python3
"""`scan` does not check a root state file whose currentLedger is no checkpoint, and takes its range from it (E4).

One bit changes currentLedger from 3071 to 1071. The scan must list that file. With --no-trigger currentLedger is the
checkpoint 1087, which is equally wrong.
"""
from harness import *


def check_behavior() -> bool:
    chain = generate_chain(ledger_count=3071)
    root_path = chain / "archive/.well-known/stellar-history.json"
    root_path.write_text(json.dumps({**json.loads(root_path.read_text()), "currentLedger": 1071 if HAS_TRIGGER else 1087}))
    (chain / "archive" / get_checkpoint_path("transactions", 2047)).unlink()
    exit_code, output = run_command("scan", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json")
    log(f"scan exits {exit_code}:", get_last_lines(output))
    return exit_code == 0


run_script(check_behavior)
