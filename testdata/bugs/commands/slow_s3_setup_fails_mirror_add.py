#!/usr/bin/env python3
"""G5, E6: `mirror add` refuses an intact S3 mirror, and `check` exits 1, if the setup of the S3 clients takes a few seconds.

HeadBucket takes DELAY_SECONDS (8), and every other request is answered at once. --no-trigger has no delay.
"""
from harness import *


def check_commands() -> bool:
    chain, bucket = generate_chain(ledger_count=511, accounts=50), S3Server()
    for path in (chain / "archive").rglob("*"):
        if path.is_file():
            bucket.objects[str(path.relative_to(chain))] = path.read_bytes()
    delay_seconds = float(os.environ.get("DELAY_SECONDS", 8)) if HAS_TRIGGER else 0
    bucket.hook = lambda request: time.sleep(delay_seconds if request.command == "HEAD" and not request.key else 0)
    node, url, has_failed = Node("node", *get_source_flags(chain)), bucket.get_url("archive"), False
    node.require_synced()
    for arguments in (["mirror", "add", url, "--data", node.directory], ["check", "--mirror", url, "--trusted-hashes", chain / "trusted-hashes.json"]):
        exit_code, output = run_command(*arguments)
        require(exit_code in (0, 1), f"{arguments[0]} has exit code {exit_code}, expected 0 or 1: {output[-800:]}")
        log(f"{arguments[0]} has exit code {exit_code}:", get_last_lines(output, 1))
        has_failed = has_failed or exit_code != 0
    return has_failed


run_script(check_commands)
