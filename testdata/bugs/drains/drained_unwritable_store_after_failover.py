#!/usr/bin/env python3
"""G1, operations#stores: a drained store that has never written its record joins again under a later leader.

s2 is replaced by a store with a full disk, and drained. The leader is killed, and s2 then gets free space.
--no-trigger keeps the leader. Requires root, for a tmpfs.
"""
import contextlib

from harness import *


def main() -> bool:
    def is_listed(status: dict) -> bool:
        return any(store["name"] == "s2" for store in status["stores"])

    cluster = NetworkCluster(worker_count=1, init_flags=("--store-timeout", "3s"))
    cluster.start()
    cluster.require_synced()
    cluster.kill("s2")
    mount_point = cluster.directory / "s2"
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "ledgersync-test", mount_point], check=True)
    try:
        with contextlib.suppress(OSError):
            (mount_point / "filler").write_bytes(bytes(65 << 20))
        cluster.start("s2")
        time.sleep(5)
        require(cluster.run_admin("store", "drain", "s2").returncode == 0, "the drain is accepted")
        require(cluster.wait_for_status(lambda status: not is_listed(status), 30, "s0"), "s2 leaves")
        time.sleep(1)
        if HAS_TRIGGER:
            cluster.kill(cluster.get_leader())
            require(cluster.wait_for_status(lambda status: True, 30, "s0"), "another leader reports")
            time.sleep(2)
        (mount_point / "filler").unlink()
        return bool(cluster.wait_for_status(is_listed, 15, "s0"))
    finally:
        cluster.kill()
        subprocess.run(["umount", "-l", mount_point])


run_script(main)
