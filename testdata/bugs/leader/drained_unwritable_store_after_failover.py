#!/usr/bin/env python3
"""G1, operations#stores: a drained store that has never written its record joins again under a later leader.

s2 is replaced by a store with a full disk, and drained. The leader is killed, and s2 then gets free space.
--no-trigger keeps the leader. Requires root, for a tmpfs.
"""
import contextlib

from common import *


def main(is_triggered: bool) -> bool:
    def is_listed(status: dict) -> bool:
        return any(store["name"] == "s2" for store in status["stores"])

    cluster = Cluster(worker_count=1, init_flags=("--store-timeout", "3s"))
    cluster.start_nodes()
    cluster.wait_until_synced()
    cluster.kill_nodes("s2")
    mount_point = cluster.directory / "s2"
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "ledgersync-test", mount_point], check=True)
    try:
        with contextlib.suppress(OSError):
            (mount_point / "filler").write_bytes(bytes(65 << 20))
        cluster.start_nodes("s2")
        time.sleep(5)
        require_value(cluster.run_admin("store", "drain", "s2").returncode == 0, "the drain is accepted")
        require_value(cluster.wait_for_status(lambda status: not is_listed(status), 30, "s0"), "s2 leaves")
        time.sleep(1)
        if is_triggered:
            cluster.kill_nodes(cluster.get_leader())
            require_value(cluster.wait_for_status(lambda status: True, 30, "s0"), "another leader reports")
            time.sleep(2)
        (mount_point / "filler").unlink()
        return bool(cluster.wait_for_status(is_listed, 15, "s0"))
    finally:
        cluster.kill_nodes()
        subprocess.run(["umount", "-l", mount_point])


run_script(main)
