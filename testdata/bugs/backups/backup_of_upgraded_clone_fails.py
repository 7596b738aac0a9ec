#!/usr/bin/env python3
"""G6, E2: the first backup of a node that 3652da2 cloned from an honest source exits 1, and prints no restore flags.

The chain ends at protocol 10, so some pending merges are committed above the watermark. With --no-trigger all are committed below it.
"""
from harness import *


def check_backup():
    release = os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY")
    require(release, "LEDGERSYNC_PROTOCOL_3_BINARY is not set")
    chain = generate_chain(ledger_count=1151, mix="public", upgrades=[[0, 8], [0.2, 10]] + ([] if HAS_TRIGGER else [[0.25, 12]]))
    source = Node("source", *get_source_flags(chain), binary=release)
    flags = ["--clone-from", source.url, "--trusted-hashes", chain / "trusted-hashes.json", "--content-digest", f"1151:{source.require_synced()['content_digest']}"]
    node = Node("clone", *flags, binary=release)
    node.require_synced()
    node.stop()
    node.start(*flags)
    node.require_synced()
    exit_code, output = run_command("backup", "--node", node.url, "--output", WORK_DIRECTORY / "backup")
    log(f"exit code {exit_code}: {get_last_lines(output, 1)}")
    return exit_code != 0


run_script(check_backup)
