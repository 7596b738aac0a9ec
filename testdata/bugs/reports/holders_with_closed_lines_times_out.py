#!/usr/bin/env python3
"""On a slow disk, `holders` cannot list the one holder of an asset whose other 999 trust lines were removed.

strace delays each read of a segment. With --no-trigger the asset has 1,000 open trust lines, which need as many reads.
"""
import os
import time
from pathlib import Path

from harness import *

READ_DELAY_MS = int(os.environ.get("READ_DELAY_MS", 1000))


def find_violations() -> list[str]:
    directory, manifest = extract_fixture("closed-lines")
    node = start_final_node("--mirror", directory / "archive", "--trusted-hash", manifest["trusted_hash"])
    child_ids = [text for path in Path(f"/proc/{node.process.pid}/task").glob("*/children") for text in path.read_text().split()]
    [store_id] = [child_id for child_id in child_ids if Path(f"/proc/{child_id}/cmdline").read_text().split("\0")[1] == "store"]
    segment_flags = [word for path in node.directory.glob("store-0/segments/*.segment") for word in ("-P", path)]
    spawn_process(["strace", "-f", "-qq", "-o", os.devnull, *segment_flags, "-e", "trace=pread64", "-e", f"inject=pread64:delay_enter={READ_DELAY_MS}ms", "-p", store_id])
    time.sleep(1)
    asset, expected_count = (manifest["closed_asset"], 1) if HAS_TRIGGER else (manifest["open_asset"], 1000)
    start_time = time.monotonic()
    result = run_binary("holders", asset, "--node", node.url, timeout_seconds=200)
    actual_count = len(result.stdout.splitlines()[1:])
    print(f"exit code {result.returncode} after {time.monotonic() - start_time:.0f} s")
    if (result.returncode, actual_count) == (0, expected_count):
        return []
    return [f"expected {expected_count} holders, actual {actual_count} and exit code {result.returncode}: {result.stderr.strip()}"]


run_script(find_violations)
