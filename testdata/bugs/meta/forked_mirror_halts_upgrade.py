#!/usr/bin/env python3
"""One mirror on a fork halts the sync at the upgrade to protocol 24, and the honest lake is blamed.

The honest mirror has every file, and answers after 100 ms. Expected: synced without a halt or a rejected lake object.
With --no-trigger both mirrors are honest.
"""
from harness import *


def check_upgrade() -> tuple[bool, str]:
    chain, hashes = extract_chain("restore-1")
    other_chain, _ = extract_chain("restore-3" if HAS_TRIGGER else "restore-1")

    class DelayedMirror(Handler):
        def do_GET(self) -> None:
            time.sleep(0.1)
            path = chain / "archive" / self.path.partition("?")[0].lstrip("/")
            self.send_reply(*((200, path.read_bytes()) if path.is_file() else (404,)))

    mirror_url = start_server(DelayedMirror)
    for _ in range(3):  # The selection of a mirror is partly random.
        exit_code, output = run_command("sync", "--data", create_directory() / "data", "--listen", f"127.0.0.1:{allocate_port()}", "--workers", 2, "--exit-when-synced",
                                        "--mirror", mirror_url, "--mirror", other_chain / "archive", "--meta-source", chain / "lake", "--trusted-hash", hashes["511"], timeout_seconds=120)
        assert exit_code in (0, 3), output
        if exit_code == 3:
            return False, "exit code 3, expected 0: " + output[-900:]
    return True, "synced 3 times"


run_case(check_upgrade)
