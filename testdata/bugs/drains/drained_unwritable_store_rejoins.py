#!/usr/bin/env python3
"""G1, operations#stores: the drain of a store that has never written its record exits 0, but the store joins again at once.

Three stores. s2 is replaced by one with a full disk, and drained. Expected: status no longer lists it.
--no-trigger fills the disk after s2 has written its record. Requires root, for a tmpfs.
"""
import contextlib

from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=3, worker_count=1, init_flags=("--store-timeout", "3s"))
    cluster.start()
    cluster.require_synced()
    cluster.kill("s2")
    mount_point = cluster.directory / "s2"
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "ledgersync-test", mount_point], check=True)
    try:
        if not HAS_TRIGGER:
            cluster.start("s2")
            time.sleep(2)
            cluster.require_synced()
        with contextlib.suppress(OSError):
            (mount_point / "filler").write_bytes(bytes(65 << 20))
        cluster.start("s2")
        time.sleep(5)
        require(cluster.run_admin("store", "drain", "s2").returncode == 0, "the drain is accepted")
        time.sleep(10)
        status = require(cluster.get_status("s0"), "s0 reports a status")
        log(describe_status(status))
        return any(store["name"] == "s2" for store in status["stores"])
    finally:
        cluster.kill()
        subprocess.run(["umount", "-l", mount_point])


run_script(main)
