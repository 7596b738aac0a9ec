#!/usr/bin/env python3
"""C2, C4: a restore with a healthy mirror stalls for a minute, without an error, if its backup hangs once the last ledger is cloned.

The endpoint retains 70 ledgers, so the first follower takes the start of its segment from elsewhere. --no-trigger leaves the
backup responsive. The bug shows if the watermark stalls for over 25 s.
"""
from harness import *


def check_follower() -> bool:
    network, bucket = start_network(generate_chain(ledger_count=703, accounts=50, load=[[0, 0.5]]), "1s", "--retention", 70), S3Server()
    network_flags = ["--mirror", network.url + "/archive", "--network", network.url]
    source = Node("source", *network_flags)
    require(source.wait_for_status(lambda status: status["watermark"] > 704), "the source does not follow")
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", bucket.get_url("backup")))
    source.stop()
    backup_end = int(flags[flags.index("--content-digest") + 1].partition(":")[0])
    clone = Node("clone", *flags, *network_flags)
    if HAS_TRIGGER:
        bucket.hook = lambda request: time.sleep(999 if clone.get_status().get("watermark", 0) >= backup_end else 0)
    require(clone.wait_for_status(lambda status: status["watermark"] >= backup_end), "the backup is not cloned")
    start_time = time.monotonic()
    clone.wait_for_status(lambda status: status["watermark"] > backup_end + 1, int(os.environ.get("OBSERVE_SECONDS", 30)))
    stall_seconds = time.monotonic() - start_time
    log(f"the watermark stalled for {stall_seconds:.1f} s:", describe_status(clone.get_status()))
    return stall_seconds > 25


run_script(check_follower)
