#!/usr/bin/env python3
"""Two report commands with one --output share a temporary file, so the one that fails overwrites the result of the other.

The first command's node is paused while the second runs against another node. Expected: the file is the
whole output of a command that exited 0. With --no-trigger the first command ends before the second starts.
"""
import os
import signal
import time
from pathlib import Path

from harness import *


def find_violations() -> list[str]:
    directory, manifest = extract_fixture("archived")
    slow_node, node = (start_final_node("--mirror", directory / "archive", "--meta-source", directory / "lake", "--trusted-hash", manifest["trusted_hash"]) for _ in range(2))
    output = directory / "latest.csv"
    first_arguments, second_arguments = (["statement", manifest["asset"].split(":")[1], "--to", ledger] for ledger in (50, 127))
    first_text, second_text = (run_binary(*arguments, "--node", node.url).stdout for arguments in (first_arguments, second_arguments))
    child_ids = [int(text) for path in Path(f"/proc/{slow_node.process.pid}/task").glob("*/children") for text in path.read_text().split()]

    def signal_children(signal_number: int) -> None:
        for child_id in child_ids:
            os.kill(child_id, signal_number)

    if HAS_TRIGGER:
        cleanup.callback(signal_children, signal.SIGCONT)
        signal_children(signal.SIGSTOP)
    first = spawn_process([BINARY, *first_arguments, "--node", slow_node.url, "--output", output])
    time.sleep(2) if HAS_TRIGGER else first.wait(60)
    second = spawn_process([BINARY, *second_arguments, "--node", node.url, "--output", output])
    time.sleep(2)
    signal_children(signal.SIGCONT)
    exit_codes = [first.wait(60), second.wait(60)]
    actual_text = output.read_text()
    if actual_text in [text for text, exit_code in zip((first_text, second_text), exit_codes) if exit_code == 0]:
        return []
    return [f"exit codes {exit_codes}: the file is not the output of a successful command:\n{actual_text}"]


run_script(find_violations)
