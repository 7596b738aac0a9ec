#!/usr/bin/env python3
"""C2, C4: a synced clone with a healthy mirror stops following if its former source hangs and its workers restart.

The endpoint retains 70 ledgers, so a new follower takes the start of the segment from elsewhere. The source is a node
that gets SIGSTOP, or with `s3` a backup whose server no longer answers. --no-trigger leaves the source responsive.
The bug shows if the watermark stalls for over 12 s.
"""
from harness import *


def check_follower():
    network = start_network(generate_chain(ledger_count=703, accounts=50, load=[[0, 0.5]]), "1s", "--retention", 70)
    network_flags = ["--mirror", network.url + "/archive", "--network", network.url]
    source, bucket = Node("source", *network_flags), S3Server()
    require(source.wait_for_status(lambda status: status["watermark"] > 704), "the source does not follow")
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", bucket.get_url("backup")))
    location = flags[flags.index("--clone-from") + 1] if "s3" in sys.argv else source.url
    digest = flags[flags.index("--content-digest") + 1]
    clone = Node("clone", "--clone-from", location, "--content-digest", digest, *network_flags)
    require(clone.wait_for_status(lambda status: status["watermark"] > int(digest.partition(":")[0]) + 5), "the clone does not follow")
    if HAS_TRIGGER:
        bucket.hook = lambda request: time.sleep(999)
        for pid in list_children(source.process):
            os.kill(pid, signal.SIGSTOP)
    for pid, arguments in list_children(clone.process).items():
        if "worker" in arguments:
            os.kill(pid, signal.SIGKILL)
    watermark, start_time = clone.get_status()["watermark"], time.monotonic()
    clone.wait_for_status(lambda status: status["watermark"] > watermark + 1, int(os.environ.get("OBSERVE_SECONDS", 30)))
    stall_seconds = time.monotonic() - start_time
    log(f"the watermark stalled for {stall_seconds:.1f} s:", describe_status(clone.get_status()))
    return stall_seconds > 12


run_script(check_follower)
