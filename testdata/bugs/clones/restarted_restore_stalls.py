#!/usr/bin/env python3
"""C4: a restore without a mirror that follows the tip stalls without an error after a restart within its first segment.

The backup is intact. The endpoint retains 70 ledgers, which do not include the start of the segment. --no-trigger retains 256.
"""
from harness import *


def check_restart():
    network = start_network(generate_chain(ledger_count=703, accounts=50, load=[[0, 0.5]]), "1s", "--retention", 70 if HAS_TRIGGER else 256)
    source = Node("source", "--mirror", network.url + "/archive", "--network", network.url)
    require(source.wait_for_status(lambda status: status["watermark"] > 704), "the source does not follow")
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", WORK_DIRECTORY / "backup"))
    digest = flags[flags.index("--content-digest") + 1]
    flags = ["--clone-from", WORK_DIRECTORY / "backup", "--content-digest", digest, "--network", network.url]
    clone = Node("clone", *flags)
    status = clone.wait_for_status(lambda status: status["watermark"] > int(digest.partition(":")[0]) + 3)
    require(status, "the restore does not follow")
    clone.stop()
    clone.start(*flags)
    has_advanced = clone.wait_for_status(lambda current: current["watermark"] > status["watermark"] + 5, 30)
    log(describe_status(clone.get_status()))
    if "verbose" in sys.argv:
        log(clone.read_log()[-3500:], json.dumps(clone.get_status())[:3000])
    return not has_advanced


run_script(check_restart)
