#!/usr/bin/env python3
"""operations#stores: an empty store that reuses the name of a drained one stays drained, if it was refused as a duplicate while its disk was full.

A new s2 starts on a full disk while the old s2 runs. The old one is drained and stopped, its name is added again, and the new one then gets free space.
--no-trigger gives it free space from the start. Requires root, for a tmpfs.
"""
import contextlib

from harness import *


def main() -> bool:
    def is_listed(status: dict) -> bool:
        return any(store["name"] == "s2" for store in status["stores"])

    cluster = NetworkCluster(worker_count=1)
    cluster.start()
    cluster.require_synced()
    mount_point = cluster.directory / "new"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "ledgersync-test", mount_point], check=True)
    try:
        with contextlib.suppress(OSError):
            (mount_point / "filler").write_bytes(bytes(257 << 20 if HAS_TRIGGER else 1))
        cluster.spawn("new", ["store", "--config", cluster.config_path, "--data", mount_point, "--name", "s2", "--admin-listen", cluster.get_address("new-admin"),
                                      "--internal-listen", cluster.get_address("new"), "--listen", cluster.get_address("new-query")])
        time.sleep(4)
        require(cluster.run_admin("store", "drain", "s2").returncode == 0, "the drain is accepted")
        require(cluster.wait_for_status(lambda status: not is_listed(status), 30, "s0"), "s2 leaves")
        cluster.kill("s2")
        require(cluster.run_admin("store", "add", "s2").returncode == 0, "the name is added again")
        time.sleep(4)
        (mount_point / "filler").unlink()
        status = cluster.wait_for_status(lambda status: is_listed(status) and all(store["connected"] for store in status["stores"]), 20, "s0")
        log(describe_status(cluster.get_status("s0")), (cluster.directory / "new.log").read_text()[-400:])
        if not status:
            cluster.run_admin("store", "drain", "--cancel", "s2")
            log("listed after --cancel:", bool(cluster.wait_for_status(is_listed, 10, "s0")))
        return not status
    finally:
        cluster.kill()
        subprocess.run(["umount", "-l", mount_point])


run_script(main)
