#!/usr/bin/env python3
"""E5, W5: a restored, synced node has no status for over 12 s at each restart if the server of its backup no longer answers.

The node has a healthy mirror and needs nothing from the backup. With `coordinator` only that process is killed.
--no-trigger leaves the server responsive.
"""
from harness import *


def check_restart() -> bool:
    chain, bucket = generate_chain(ledger_count=511, accounts=50), S3Server()
    source = Node("source", *get_source_flags(chain))
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", bucket.get_url("backup"))) + ["--mirror", chain / "archive"]
    source.stop()
    clone = Node("clone", *flags)
    clone.require_synced()
    if HAS_TRIGGER:
        bucket.hook = lambda request: time.sleep(999)
    if "coordinator" in sys.argv:
        os.kill(next(pid for pid, arguments in list_children(clone.process).items() if "coordinator" in arguments), signal.SIGKILL)
    else:
        clone.stop()
        clone.start(*flags)
    start_time = time.monotonic()
    clone.require_synced(90)
    outage_seconds = time.monotonic() - start_time
    log(f"status returned after {outage_seconds:.1f} s")
    return outage_seconds > 12


run_script(check_restart)
