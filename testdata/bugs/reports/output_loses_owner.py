#!/usr/bin/env python3
"""A replaced `--output` loses its owner and group.

--no-trigger leaves the file to the user of the command.
"""
from harness import *


def find_violations():
    manifest, source_flags = extract_payments_fixture()
    node, path = start_synced_node(*source_flags), create_directory() / "balances.csv"
    expected = (1234, 5678) if HAS_TRIGGER else (os.getuid(), os.getgid())
    path.touch(0o640)
    os.chown(path, *expected)
    run_binary("balances", manifest["exchange"], "--node", node.url, "--output", path, check=True).stdout
    actual = (path.stat().st_uid, path.stat().st_gid)
    return [] if actual == expected else [f"owner and group: expected {expected}, actual {actual}"]


run_script(find_violations)
