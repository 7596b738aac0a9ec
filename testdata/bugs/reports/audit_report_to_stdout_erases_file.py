#!/usr/bin/env python3
"""`sync --audit-report /dev/stdout >> FILE` erases the earlier content of FILE, and exits 0.

Expected: FILE keeps its content and gains the report. With --no-trigger standard output is a pipe whose content is appended to FILE.
"""
import subprocess

from harness import *


def find_violations() -> list[str]:
    directory, earlier_content = create_directory(), b"the report of an earlier run\n"
    path = directory / "audit.log"
    path.write_bytes(earlier_content)
    command = [BINARY, "sync", "--data", directory / "node", "--listen", f"127.0.0.1:{allocate_port()}", "--workers", "2",
               "--exit-when-synced", "--audit-report", "/dev/stdout", *get_source_flags(write_chain(dict(ledgers=127, accounts=20)))]
    with path.open("ab") as output:
        result = subprocess.run(command, stdout=output if HAS_TRIGGER else subprocess.PIPE, stderr=subprocess.PIPE, timeout=120)
        output.write(result.stdout or b"")
    actual = path.read_bytes()
    require(result.returncode == 0 and b"content_digest" in actual, f"sync exited with {result.returncode}: {result.stderr[-500:]!r}")
    return [] if actual.startswith(earlier_content) else [f"expected the prefix {earlier_content!r}, actual {actual[:80]!r}"]


run_script(find_violations)
