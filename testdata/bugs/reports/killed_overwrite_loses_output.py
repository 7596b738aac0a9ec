#!/usr/bin/env python3
"""A command that is killed while it copies its result into an `--output` that no rename can replace loses the earlier output.

The output is a file behind a descriptor. strace kills the command at its truncation, which precedes the last write.
Expected: the file has the earlier output, as after a refusal, or the new one.
A refused command never reaches that call, so a second one writes to the path, and is killed at its truncation or rename.
With --no-trigger the command is not killed.
"""
from harness import *


def check_output() -> tuple[bool, str]:
    chain, path, previous = generate_skewed_chain(127), WORK_DIRECTORY / "statement.csv", b"previous output\n"
    node = start_node("--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 127))
    assert node.wait_while_running(), describe_status(node.get_status())
    arguments = [BINARY, "statement", find_busiest_account(node.port, range(2, 128)), "--node", node.url]
    expected = subprocess.check_output(arguments)
    path.write_bytes(previous)
    tracer = ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=ftruncate", "-e", "inject=ftruncate:signal=KILL"] if HAS_TRIGGER else []
    with path.open("r+b") as output:
        subprocess.run([*tracer, *arguments, "--output", f"/dev/fd/{output.fileno()}"], pass_fds=[output.fileno()], timeout=30)
    actual = path.read_bytes()
    if actual in (previous, expected):
        calls = "ftruncate,/^rename"
        tracer = ["strace", "-f", "-qq", "-o", os.devnull, "-e", f"trace={calls}",
                  "-e", f"inject={calls}:signal=KILL"] if HAS_TRIGGER else []
        exit_code = subprocess.run([*tracer, *arguments, "--output", path], timeout=30).returncode
        require(exit_code == (-signal.SIGKILL if HAS_TRIGGER else 0), f"only the traced command is killed; exit code {exit_code}")
        actual = path.read_bytes()
    return actual in (previous, expected), f"the output has {len(actual)} bytes and starts with {actual[:16]}"


run_case(check_output)
