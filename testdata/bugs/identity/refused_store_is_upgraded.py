#!/usr/bin/env python3
"""A store that a format 1 cluster refuses has already upgraded its directory, so neither binary can run it there (G6).

LEDGERSYNC_FORMAT_1_BINARY is a build of b07d963. With --no-trigger the new binary is never started.
"""
from harness import *


def check_behavior() -> bool:
    old_binary = os.environ.get("LEDGERSYNC_FORMAT_1_BINARY")
    require(old_binary, "LEDGERSYNC_FORMAT_1_BINARY is not set")
    cluster = Cluster("cluster", *get_source_flags(generate_chain()), binary=old_binary).start()
    cluster.require_synced()
    cluster.stop("store-0")
    if HAS_TRIGGER:
        cluster.binary = None
        require(cluster.start("store-0").processes["store-0"].wait(30) == 2, "the new store did not exit 2")
        cluster.binary = old_binary
    process = cluster.start("store-0").processes["store-0"]
    require(wait_until(lambda: process.poll() is not None or cluster.get_status().get("state") == "synced", 30), "the old store has neither exited nor synced")
    log(f"exit code of the old store: {process.poll()};", get_last_lines(process.log_path.read_text(), 1))
    return process.poll() is not None


run_script(check_behavior)
