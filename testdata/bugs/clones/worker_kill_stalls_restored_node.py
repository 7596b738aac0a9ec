#!/usr/bin/env python3
"""B5, G7, C4: a restored node without a mirror stops following if its workers are killed late in a segment.

The node has followed past the backup's last segment, and stores every ledger that a new follower lacks. The endpoint
retains 70 ledgers: all that the node does not store, but not the start of the unfinished segment. --no-trigger retains 256.
`restart` restarts sync in place of the kill. The timeouts are lowered to 5 s, to show that their expiry does not help.
"""
from harness import *


def check_follower() -> bool:
    network = start_network(generate_chain(ledger_count=703, accounts=50, load=[[0, 0.5]]), "500ms", "--retention", 70 if HAS_TRIGGER else 256)
    source = Node("source", "--mirror", network.url + "/archive", "--network", network.url)
    require(source.wait_for_status(lambda status: status["watermark"] > 704), "the source does not follow")
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", WORK_DIRECTORY / "backup"))
    source.stop()
    flags += ["--network", network.url, "--publish-grace", "5s", "--transient-timeout", "5s"]
    clone = Node("clone", *flags)
    status = clone.wait_for_status(lambda status: status["watermark"] > 850, 120)
    require(status, f"the restore does not follow: {describe_status(clone.get_status())}")
    if "restart" in sys.argv:
        clone.stop()
        clone.start(*flags)
    else:
        for pid, arguments in list_children(clone.process).items():
            if "worker" in arguments:
                os.kill(pid, signal.SIGKILL)
    has_advanced = clone.wait_for_status(lambda current: current["watermark"] > status["watermark"] + 10, 35)
    log(describe_status(clone.get_status()))
    return not has_advanced


run_script(check_follower)
