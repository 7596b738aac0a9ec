#!/usr/bin/env python3
"""G4, D6: `settings set replicas=1` exits 1, yet deletes the healthy store's copies and keeps those on a read-only disk.

Two stores and two replicas follow the tip. The disk of s1 becomes read-only, and status says that 1 store is writable for
2 replicas. The operator lowers the replicas. --no-trigger leaves the disk writable. Requires root, for a tmpfs.
"""
from harness import *


def count_full_segments(cluster: NetworkCluster, name: str) -> int:
    return sum(int(path.name[11:21]) <= 2047 for path in (cluster.directory / name).glob("segments/*.segment"))


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=2, worker_count=1, close_interval="1s", init_flags=["--segment-ledgers", 64])
    mount_point = cluster.directory / "s1"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "ledgersync-test", mount_point], check=True)
    try:
        cluster.start()
        cluster.require_synced()
        advance_watermark(cluster, 2)
        if HAS_TRIGGER:
            # The mount is busy while the store has a file open for writing.
            require(wait_until(lambda: subprocess.run(["mount", "-o", "remount,ro", mount_point], capture_output=True).returncode == 0, 10), "s1 is read-only")
            time.sleep(3)
        initial_count = count_full_segments(cluster, "s0")
        log(describe_status(cluster.get_status("s0")))
        exit_code = cluster.run_admin("settings", "set", "replicas=1", timeout_seconds=120).returncode
        time.sleep(3)
        final_count = count_full_segments(cluster, "s0")
        log(f"s0 had {initial_count} segments, and has {final_count}; tip {cluster.get_tip()}:", describe_status(cluster.get_status("s0")))
        if HAS_TRIGGER:
            cluster.kill("s1")
            time.sleep(1)
            log("after stopping s1:", describe_status(cluster.query_store("s0", "/v1/status")[1]))
            cluster.run_admin("store", "drain", "s1")
        return exit_code != 0 and final_count < initial_count
    finally:
        cluster.kill()
        subprocess.run(["umount", "-l", mount_point])


run_script(main)
