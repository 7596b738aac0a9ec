"""A dead store whose copies were all replaced must not delay later repairs after a restart of the coordinator.

With --no-trigger the coordinator is not restarted.
"""
from harness import *

OBSERVATION_SECONDS = 40


def check() -> list[str]:
    cluster = StorageCluster(write_chain(PUBLIC_CHAIN), store_count=4, init_flags=["--segment-ledgers", 64, "--store-timeout", "3s"])
    cluster.start().require_synced()
    cluster.kill("s3")
    time.sleep(36)  # A cold start no longer waits for s3.
    cluster.require_synced()
    # The short timeout only shortened the setup. 10m is the example of docs/operations.md.
    require(cluster.run_admin("settings", "set", "store_timeout=10m").returncode == 0, "store_timeout is set")
    if HAS_TRIGGER:
        cluster.kill("c0")
        cluster.start("c0")
    time.sleep(8)
    log(describe_status(cluster.require_synced()))
    cluster.kill("s2")  # "Replace a store" of docs/operations.md
    cluster.wipe_disks("s2")
    cluster.start("s2")
    time.sleep(3)
    if cluster.wait_until_synced(OBSERVATION_SECONDS):
        return []
    status = require(cluster.get_status(), "the node reports its status")
    return [f"the empty store is not refilled within {OBSERVATION_SECONDS} s: {describe_status(status)}"]


run_script(check)
