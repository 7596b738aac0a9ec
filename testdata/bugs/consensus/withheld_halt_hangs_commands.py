#!/usr/bin/env python3
"""A halted node that withholds its watermark hides the halt from `sync --exit-when-synced`, `status --wait`, `audit` and `backup`.

Promise: without a good copy, the sync halts with an explicit error. Those commands exit 3 for that halt (docs/deployment.md).
Trigger: a sync halts at a missing file. Its directory is copied, as to a larger disk, and `sync` runs on the copy.
--no-trigger renames the directory instead.
Expected: exit code 3 from each command. Actual: `sync` and `status --wait` never exit, and `audit` and `backup` exit 1.
"""
from harness import *

EXIT_TIMEOUT_SECONDS = 40


def main() -> list[str]:
    chain = write_chain(PUBLIC_CHAIN)
    (chain / "archive" / get_checkpoint_path("transactions", 1151)).unlink()
    node = Node("node", *get_source_flags(chain))
    require(node.wait_while_running(lambda status: status["state"] == "halted"), "the sync halts")
    node.stop()
    (shutil.copytree if HAS_TRIGGER else shutil.move)(node.directory, WORK_DIRECTORY / "moved")
    node.directory = WORK_DIRECTORY / "moved"
    node.start_again()
    require_within(lambda: b"no good copy" in send_request(node.url + "/v1/status")[1], "the node halts again")
    commands = (["status", "--wait"], ["audit"], ["backup", "--output", WORK_DIRECTORY / "backup"])
    processes = {command[0]: start_process(command[0], *command, "--node", node.url) for command in commands}
    wait_until(lambda: all(process.poll() is not None for process in processes.values()), EXIT_TIMEOUT_SECONDS)
    exit_codes = {name: process.poll() for name, process in processes.items()}
    node.stop()
    node.start(*node.flags, "--exit-when-synced")
    wait_until(lambda: node.process.poll() is not None, EXIT_TIMEOUT_SECONDS)
    exit_codes["sync"] = node.process.poll()
    return [f"{name}: exit code {code} after {EXIT_TIMEOUT_SECONDS} s, expected 3" for name, code in exit_codes.items() if code != 3]


run_script(main)
