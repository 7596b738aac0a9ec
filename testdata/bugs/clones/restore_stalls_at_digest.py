#!/usr/bin/env python3
"""C4: a restore of a fresh backup with --network and without a mirror stays at the ledger of --content-digest.

The endpoint retains 70 ledgers, which include the backup's last one, but not the start of its segment. --no-trigger retains 256.
`hash` adds --trusted-hash.
"""
from harness import *


def check_restore():
    network = start_network(generate_chain(ledger_count=703), "1s", "--retention", 70 if HAS_TRIGGER else 256)
    source = Node("source", "--mirror", network.url + "/archive", "--network", network.url)
    require(source.wait_for_status(lambda status: status["watermark"] > 704), "the source does not follow")
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", WORK_DIRECTORY / "backup"))
    if "hash" not in sys.argv:
        del flags[flags.index("--trusted-hash"):flags.index("--trusted-hash") + 2]
    if "--data" in flags:
        del flags[flags.index("--data"):flags.index("--data") + 2]
    time.sleep(3)
    clone = Node("clone", *flags, "--network", network.url)
    status = clone.wait_until_synced(40)
    require(clone.process.poll() is None, clone.read_log())
    log(describe_status(clone.get_status()))
    return not status


run_script(check_restore)
