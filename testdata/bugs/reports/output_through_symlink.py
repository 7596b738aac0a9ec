#!/usr/bin/env python3
"""Q13: if --output is a symbolic link, a failed command destroys the previous file.

--no-trigger names the file itself.
"""
from harness import *


def find_violations():
    manifest, source_flags = extract_payments_fixture()
    node, directory = start_synced_node(*source_flags), create_directory()
    file_path, link_path = directory / "2024.csv", directory / "latest.csv"
    run_binary("statement", manifest["exchange"], "--node", node.url, "--output", file_path, check=True).stdout
    expected = file_path.read_bytes()
    link_path.symlink_to(file_path)
    result = run_binary("statement", manifest["exchange"], "--node", node.url, "--to", 999_999, "--output", link_path if HAS_TRIGGER else file_path)
    require(result.returncode == 1, f"a statement above the watermark exited with {result.returncode}, expected 1")
    actual = file_path.read_bytes()
    return [] if actual == expected else [f"the failed command left {len(actual)} bytes of the previous {len(expected)}"]


run_script(find_violations)
