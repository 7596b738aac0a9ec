#!/usr/bin/env python3
"""A restore with --engine none resumes up to 30 s after the repair of a segment in its backup.

The segment is repaired once the restore has not requested it for 6 s, or else after 20 s. Expected: synced 12 s later.
With --no-trigger the segment is never damaged.
"""
from harness import *


def check_restore() -> bool:
    chain, s3, request_times = generate_chain(ledger_count=1023), S3Server(), []
    source = Node("source", "--engine", "none", "--segment-ledgers", 128, *get_source_flags(chain))
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", s3.get_url("backup")))
    source.kill()
    key = max(key for key in s3.objects if key.endswith(".segment"))
    content = s3.objects[key]
    if HAS_TRIGGER:
        s3.objects[key] = content[:len(content) // 2]
    s3.hook = lambda request: request.key == key and request_times.append(time.monotonic())
    restored = Node("restored", *flags)
    require(wait_until(lambda: request_times, 45), f"the restore has not requested {key}")
    wait_until(lambda: time.monotonic() - request_times[-1] > 6, 20)
    log("before the repair:", describe_status(restored.get_status()))
    s3.objects[key], repair_time = content, time.monotonic()
    restored.require_synced(60)
    delay_seconds = time.monotonic() - repair_time
    log(f"synced {delay_seconds:.1f} s after the repair")
    return delay_seconds > 12


run_script(check_restore)
