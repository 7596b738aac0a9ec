#!/usr/bin/env python3
"""The only store of a node is replaced although its disk is read-only, by the procedure that the refusal of `store add` gives.

The mirror is stopped, so every segment must be copied. --no-trigger leaves the disk writable. Requires root, for a tmpfs.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1, init_flags=["--replicas", 1])
    mount_point = cluster.directory / "s0"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "ledgersync-test", mount_point], check=True)
    try:
        cluster.start()
        watermark = cluster.require_synced()["watermark"]
        cluster.kill("mirror")
        if HAS_TRIGGER:
            remount = ["mount", "-o", "remount,ro", mount_point]
            require(wait_until(lambda: subprocess.run(remount, capture_output=True).returncode == 0, 10), "s0 is read-only")
            refusal = cluster.run_admin("store", "add", "s1")
            if "store_names" not in refusal.stdout + refusal.stderr:
                return True
        cluster.start_configured_store("s1")
        cluster.kill("c0")
        cluster.start("c0")
        if not wait_until(lambda: cluster.run_admin("store", "drain", "--wait", "--timeout", "20s", "s0").returncode == 0, 60):
            return True
        cluster.kill("s0")
        return not cluster.wait_for_status(lambda status: status["watermark"] >= watermark and not status["unavailable_ranges"], 20, "s1")
    finally:
        cluster.kill()
        subprocess.run(["umount", "-l", mount_point])


run_script(main)
