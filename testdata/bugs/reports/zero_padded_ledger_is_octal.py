#!/usr/bin/env python3
"""`scan --to 0250` reads the ledger as octal, so it exits 0 although a file of the requested range is missing.

Expected: exit code 1, or 2 for a refused value. With --no-trigger the value is 250.
"""
from harness import *


def find_violations() -> list[str]:
    _, archive, *trust_flags = get_source_flags(write_chain(dict(ledgers=255, accounts=20)))
    (archive / "transactions/00/00/00/transactions-000000ff.xdr.gz").unlink()
    result = run_binary("scan", archive, "--to", "0250" if HAS_TRIGGER else "250", *trust_flags)
    return [] if result.returncode in (1, 2) else [f"expected exit code 1 or 2, actual {result.returncode}: {result.stdout}"]


run_script(find_violations)
