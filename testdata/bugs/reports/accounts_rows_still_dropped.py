#!/usr/bin/env python3
"""`balances --accounts` still drops two kinds of rows without a message.

Expected: exit code 2. With --no-trigger the header names both columns, and the error value is #N/A.
"""
from harness import *


def find_violations() -> list[str]:
    directory, manifest = extract_fixture("archived")
    node = start_final_node("--mirror", directory / "archive", "--meta-source", directory / "lake", "--trusted-hash", manifest["trusted_hash"])
    account, path, violations = manifest["asset"].split(":")[1], directory / "accounts.csv", []
    second_title, error_value = ("", "#Error") if HAS_TRIGGER else ("name", "#N/A")
    for text in (f"account,{second_title}\npending,Bob\n{account},Alice\n", f"account\n{account}\n{error_value}\n"):
        path.write_text(text)
        exit_code = run_binary("balances", "--accounts", path, "--node", node.url).returncode
        if exit_code != 2:
            violations.append(f"{text!r}: expected exit code 2, actual {exit_code}")
    return violations


run_script(find_violations)
