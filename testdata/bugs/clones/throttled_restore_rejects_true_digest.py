#!/usr/bin/env python3
"""After 503 SlowDown at its first start, a restore with the printed flags halts for good at protocol 20 or later (C2, G7).

The backup has segments of 128 ledgers. S3 answers 503 for 15 s. With --no-trigger it is never throttled.
"""
from harness import *

THROTTLE_SECONDS = 15 if HAS_TRIGGER else 0


def check_restore() -> bool:
    extract_fixture("restore-1")
    chain, s3 = WORK_DIRECTORY / "restore-1", S3Server()
    # Ledger 319 precedes the upgrade to protocol 24, which has its own scripts.
    source = Node("source", "--segment-ledgers", 128, "--mirror", chain / "archive", "--meta-source", chain / "lake", "--trusted-hash", get_trusted_hash(chain, 319))
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", s3.get_url("backup")))
    source.kill()
    deadline = time.monotonic() + THROTTLE_SECONDS
    s3.hook = lambda request: time.monotonic() < deadline and request.send_s3_error(503, "SlowDown")
    exit_codes = []
    for attempt in ("first start", "restart without throttling"):
        exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags, timeout_seconds=60)
        log(f"{attempt}: exit code {exit_code}:", get_last_lines(output))
        exit_codes.append(exit_code)
        time.sleep(max(0, deadline - time.monotonic()))
    return exit_codes != [0, 0]


run_script(check_restore)
