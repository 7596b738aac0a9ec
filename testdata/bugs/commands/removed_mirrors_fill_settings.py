#!/usr/bin/env python3
"""After enough mirrors were added and removed, every `mirror add` is refused, since the removals fill the settings.

Long names shorten the run. With --no-trigger the same mirror is added and removed each time.
"""
from harness import *


def check_rotation() -> tuple[bool, str]:
    chain = generate_skewed_chain(127)
    node = start_node("--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 127))
    assert node.wait_while_running(), describe_status(node.get_status())
    for index in range(50):
        url = WORK_DIRECTORY.joinpath(str(index if HAS_TRIGGER else 0), *["archive"] * 100)
        url.mkdir(parents=True, exist_ok=True)
        exit_code, output = run_command("mirror", "add", "--data", node.directory, "--no-check", url, timeout_seconds=120)
        if exit_code != 0:
            assert "the limit is" in output, output
            return False, f"mirror add {index + 1} exited {exit_code}: {output.strip()}"
        run_checked("mirror", "remove", "--data", node.directory, url)
    return True, "every mirror was added and removed"


run_case(check_rotation)
