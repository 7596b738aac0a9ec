#!/usr/bin/env python3
"""A restore that also lists its stopped source node does not wait for the segment size of a throttled backup (C2, G7).

The backup has --engine none and segments of 128 ledgers. S3 answers 503 for the first 8 s. The restore is
then restarted with only the flags that backup printed. With --no-trigger the first start has only those too.
"""
from harness import *


def check_restore() -> bool:
    source, s3 = Node("source", "--engine", "none", "--segment-ledgers", 128, *get_source_flags(generate_chain(ledger_count=511))), S3Server()
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", s3.get_url("backup")))
    source.stop()
    outage_end = time.monotonic() + 8
    s3.hook = lambda request: time.monotonic() < outage_end and request.send_s3_error(503, "SlowDown")
    restored = Node("restored", *flags, *(["--clone-from", source.url] if HAS_TRIGGER else []))
    restored.wait_until_synced(22)
    log("first start:", describe_status(restored.get_status()))
    restored.stop()
    exit_code, output = run_command("sync", "--data", restored.directory, "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags, timeout_seconds=25)
    log(f"the second start exits {exit_code}:", get_last_lines(output, 4))
    return exit_code != 0


run_script(check_restore)
