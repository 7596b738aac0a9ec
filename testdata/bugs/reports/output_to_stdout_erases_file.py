#!/usr/bin/env python3
"""`--output /dev/stdout` erases the earlier content of a redirected file, and the next write to it corrupts the CSV.

--no-trigger uses `--output -`.
"""
from harness import *


def find_violations():
    manifest, source_flags = extract_payments_fixture()
    node, path, violations = start_synced_node(*source_flags), create_directory() / "all.csv", []
    arguments = [BINARY, "balances", manifest["exchange"], "--node", node.url]
    expected = b"before\n" + subprocess.check_output(arguments) + b"after\n"
    for mode in ("ab", "wb"):
        with path.open(mode, buffering=0) as output:
            output.write(b"before\n")
            subprocess.run([*arguments, "--output", "/dev/stdout" if HAS_TRIGGER else "-"], stdout=output, check=True)
            output.write(b"after\n")
        if (actual := path.read_bytes()) != expected:
            violations.append(f"mode {mode}: expected {expected!r}, actual {actual!r}")
    return violations


run_script(find_violations)
