#!/usr/bin/env python3
"""C2: if a backup hangs during a restore, replay from a healthy mirror starts after a minute or more, not after 10 s.

The S3 server answers no request from the first one for a segment on. With --no-trigger it answers those with 503.
OBSERVE_SECONDS (50) limits the wait.
"""
from harness import *


def check_restore() -> bool:
    chain, bucket, has_failed = generate_chain(ledger_count=703, accounts=50, load=[[0, 0.5]]), S3Server(), threading.Event()
    source = Node("source", *get_source_flags(chain))
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", bucket.get_url("backup")))
    source.stop()

    def fail_request(request: Handler) -> bool:
        if "segment" in request.key:
            has_failed.set()
        if has_failed.is_set() and HAS_TRIGGER:
            time.sleep(999)
        return has_failed.is_set() and request.send_reply(503)

    bucket.hook = fail_request
    clone, start_time = Node("clone", *flags, "--mirror", chain / "archive"), time.monotonic()
    is_synced = clone.wait_until_synced(int(os.environ.get("OBSERVE_SECONDS", 50)))
    require(has_failed.is_set() and clone.process.poll() is None, clone.read_log())
    log(f"after {time.monotonic() - start_time:.1f} s:", describe_status(clone.get_status()))
    return not is_synced


run_script(check_restore)
