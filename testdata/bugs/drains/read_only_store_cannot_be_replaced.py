#!/usr/bin/env python3
"""G1: if one of two stores has a read-only disk, adding a third and draining it never restarts the watermark.

--no-trigger fills the disk instead. Requires root, for a tmpfs.
"""
import contextlib

from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=3, worker_count=1, close_interval="500ms")
    mount_point = cluster.directory / "s1"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "ledgersync-test", mount_point], check=True)
    try:
        cluster.start()
        cluster.require_synced()
        # This leaves two members.
        run_binary("store", "drain", "s2", "--config", cluster.config_path, check=True)
        require(cluster.wait_for_status(lambda status: len(status["stores"]) == 2, 30), "s2 leaves")
        cluster.kill("s2")
        advance_watermark(cluster, 2)
        if HAS_TRIGGER:
            require(wait_until(lambda: subprocess.run(["mount", "-o", "remount,ro", mount_point], capture_output=True).returncode == 0, 10), "s1 is read-only")
        else:
            with contextlib.suppress(OSError):
                (mount_point / "filler").write_bytes(bytes(64 << 20))
        time.sleep(3)
        cluster.add_store("s3")
        require(cluster.wait_for_status(lambda status: len(status["stores"]) == 3 and status["stores"][2]["segments"], 30), "s3 receives segments")
        cluster.run_admin("store", "drain", "s1")
        tip = cluster.get_tip()
        has_advanced = cluster.wait_for_status(lambda status: status["watermark"] > tip, 25, "s0")
        log(f"tip {cluster.get_tip()}:", describe_status(cluster.get_status("s0")))
        return not has_advanced
    finally:
        cluster.kill()
        subprocess.run(["umount", "-l", mount_point])


run_script(main)
