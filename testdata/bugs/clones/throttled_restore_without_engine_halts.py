#!/usr/bin/env python3
"""The restore of an --engine none backup halts for good after 503 SlowDown at its first start (C2, G7).

The backup has segments of 128 ledgers. S3 answers 503 for 15 s. With --no-trigger it is never throttled.
"""
from harness import *

THROTTLE_SECONDS = 15 if HAS_TRIGGER else 0


def check_restore() -> bool:
    chain, s3 = generate_chain(ledger_count=1023), S3Server()
    source = Node("source", "--engine", "none", "--segment-ledgers", 128, *get_source_flags(chain))
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", s3.get_url("backup")))
    source.kill()
    deadline = time.monotonic() + THROTTLE_SECONDS
    s3.hook = lambda request: time.monotonic() < deadline and request.send_s3_error(503, "SlowDown")
    exit_codes = []
    for attempt in ("first start", "restart without throttling"):
        exit_code, output = run_command(
            "sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced",
            "--engine", "none", *flags, timeout_seconds=60)
        log(f"{attempt}: exit code {exit_code}:", get_last_lines(output, 6))
        exit_codes.append(exit_code)
        time.sleep(max(0, deadline - time.monotonic()))
    return exit_codes != [0, 0]


run_script(check_restore)
