#!/usr/bin/env python3
"""D6: the only store of a node is replaced although its disk is read-only, and no copy is discarded.

It is stopped and drained again once its segments are copied.
--no-trigger leaves the disk writable. Requires root, for a tmpfs.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=2, worker_count=1, init_flags=["--replicas", 1])
    mount_point = cluster.directory / "s1"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "ledgersync-test", mount_point], check=True)
    try:
        cluster.start()
        watermark = cluster.require_synced()["watermark"]
        cluster.run_admin("store", "drain", "s0")
        require(cluster.wait_for_status(lambda status: len(status["stores"]) == 1, 30, "s1"), "s1 is the only store")
        cluster.kill("s0", "mirror")
        shutil.rmtree(cluster.directory / "s0")
        if HAS_TRIGGER:
            require(wait_until(lambda: subprocess.run(["mount", "-o", "remount,ro", mount_point], capture_output=True).returncode == 0, 10), "s1 is read-only")
        cluster.stores.remove("s0")
        try:
            cluster.add_store("s0")
        except ScriptError:
            return True
        require(wait_until(lambda: cluster.run_admin("store", "drain", "s1").returncode == 0, 40), "the drain starts")

        def list_segments(name: str) -> set:
            return {path.name for path in (cluster.directory / name).rglob("*.segment")}

        if not wait_until(lambda: list_segments("s1") <= list_segments("s0"), 30):
            return True
        cluster.kill("s1")
        if not wait_until(lambda: cluster.run_admin("store", "drain", "s1").returncode == 0, 30):
            return True
        return not cluster.wait_for_status(lambda status: status["watermark"] >= watermark and not status["unavailable_ranges"], 20, "s0")
    finally:
        cluster.kill()
        subprocess.run(["umount", "-l", mount_point])


run_script(main)
