#!/usr/bin/env python3
"""A backup run that ends during `verify --backup` or a restore makes it fail, although the backup is intact (C6, C7, E4).

The second run starts while the reader requests a short segment. With --no-trigger it ends before the reader starts.
"""
from harness import *


def check_behavior() -> bool:
    chain, s3 = generate_chain(ledger_count=1023), S3Server()
    network, trust_flags = start_network(chain, "30ms"), ["--trusted-hashes", chain / "trusted-hashes.json"]
    node = Node("source", "--mirror", network.url + "/archive", "--network", network.url)

    def run_backup(prefix: str) -> list[str]:
        return get_restore_flags(run_command("backup", "--node", node.url, "--output", s3.get_url(prefix))[1])

    def run_reader(prefix: str, *arguments: object) -> int | None:
        short_key, is_first_request = sorted(key for key in s3.objects if key.startswith(f"{prefix}/segments/"))[-2], threading.Lock()
        is_extended = threading.Event()

        def extend_backup(request: Handler) -> None:
            if request.key == short_key and is_first_request.acquire(blocking=False):
                run_backup(prefix)
                is_extended.set()

        if HAS_TRIGGER:
            s3.hook = extend_backup
        else:
            run_backup(prefix)
        exit_code, output = run_command(*arguments, *trust_flags, timeout_seconds=40)
        log(f"{arguments[0]} exits {exit_code}:", get_last_lines(output))
        require(not HAS_TRIGGER or is_extended.wait(90), "the second run ends")  # A hedged request can let the reader end first.
        run_checked("verify", "--backup", s3.get_url(prefix), "--to", 1280)
        return exit_code

    require(node.wait_for_status(lambda status: status["watermark"] >= 1120), "the source does not follow")
    flags, _ = run_backup("restored"), run_backup("verified")
    require(node.wait_for_status(lambda status: status["watermark"] >= 1320), "the source does not follow")
    return [0, 0] != [
        run_reader("verified", "verify", "--backup", s3.get_url("verified")),
        run_reader("restored", "sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags)]


run_script(check_behavior)
