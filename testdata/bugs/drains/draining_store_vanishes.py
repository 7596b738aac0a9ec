#!/usr/bin/env python3
"""D6, G1: a read-only store that disconnects during its drain vanishes from status while it holds last copies.

Two stores hold one replica. The disk of s1 becomes read-only and s1 is drained. A proxy delays its copies, as a large
store would. s1 is killed. Status must still list it, and another drain must need --discard-last-copies.
--no-trigger leaves the disk writable. Requires root, for a tmpfs.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(store_count=2, worker_count=1, init_flags=["--replicas", 1])
    proxy = TcpProxy(cluster.get_port("s1-proxy"), cluster.get_port("s1"))
    cluster.extra_flags["s1"] = ["--advertise", cluster.get_address("s1-proxy")]
    mount_point = cluster.directory / "s1"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "ledgersync-test", mount_point], check=True)
    try:
        cluster.start()
        cluster.require_synced()
        require(cluster.wait_for_status(lambda status: all(store["segments"] for store in status["stores"]), 30), "each store has segments")
        time.sleep(5)  # The third coordinator may still be joining the catalog.
        cluster.kill("mirror")
        if HAS_TRIGGER:
            require(wait_until(lambda: subprocess.run(["mount", "-o", "remount,ro", mount_point], capture_output=True).returncode == 0, 10), "s1 is read-only")
        proxy.is_blocked = True
        require(cluster.run_admin("store", "drain", "s1").returncode == 0, "the drain starts")
        log("during the drain:", describe_status(cluster.get_status("s0")))
        cluster.kill("s1")
        status = require(cluster.wait_for_status(lambda status: status["unavailable_ranges"], 20, "s0"), "s1 holds last copies")
        log("after the kill:", describe_status(status))
        is_listed = any(store["name"] == "s1" for store in status["stores"])
        return cluster.run_admin("store", "drain", "s1").returncode == 0 or not is_listed
    finally:
        cluster.kill()
        subprocess.run(["umount", "-l", mount_point])


run_script(main)
