#!/usr/bin/env python3
"""`statement --output` through a symbolic link replaces a file of mode 0600 by one that every user can read.

Expected: the target keeps its mode. With --no-trigger the target has mode 0644.
"""
import os
import stat

from harness import *


def find_violations() -> list[str]:
    os.umask(0o022)
    directory, manifest = extract_fixture("archived")
    node = start_final_node("--mirror", directory / "archive", "--meta-source", directory / "lake", "--trusted-hash", manifest["trusted_hash"])
    target, link, expected_mode = directory / "2024.csv", directory / "latest.csv", 0o600 if HAS_TRIGGER else 0o644
    target.touch(expected_mode)
    link.symlink_to(target.name)
    run_binary("statement", manifest["asset"].split(":")[1], "--node", node.url, "--output", link, check=True).stdout
    actual_mode = stat.S_IMODE(target.stat().st_mode)
    return [] if actual_mode == expected_mode else [f"mode of the target: expected {expected_mode:04o}, actual {actual_mode:04o}"]


run_script(find_violations)
