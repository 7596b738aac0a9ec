"""G2: a drain that stops the watermark is accepted, because a store with a full disk counts as one that can hold a replica.

Three stores, two replicas. The disk of s2 is full, and the watermark advances on s0 and s1. s0 is then drained.
Expected: the drain is refused, or the watermark advances. --no-trigger leaves the disk of s2 free.
s2 runs under `unshare -rm`, with a tmpfs as its directory.
"""
from harness import *


def start_store_on_tmpfs(cluster, name):
    """Returns the path at which this process sees the store's tmpfs."""
    directory = cluster.directory / name
    directory.mkdir()
    cluster.prefixes[name] = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=400m tmpfs "$0" && exec "$@"', directory]
    cluster.start(name)
    return Path(f"/proc/{cluster.processes[name].pid}/root{directory}")


def fill_disk(directory):
    try:
        with open(directory / "filler", "wb", buffering=0) as file:
            while file.write(bytes(1 << 16)):
                pass
    except OSError:
        pass


def main():
    cluster = NetworkCluster(coordinator_count=1, close_interval="200ms")
    tmpfs_directory = start_store_on_tmpfs(cluster, "s2")
    cluster.start()
    cluster.require_synced()
    if HAS_TRIGGER:
        fill_disk(tmpfs_directory)
        require(cluster.wait_for_status(lambda status: any(store.get("disk_full") for store in status["stores"]), 40), "status names the full disk")
    advance_watermark(cluster, 20)
    if cluster.run_admin("store", "drain", "s0").returncode != 0:
        return False
    time.sleep(3)
    watermark = require(cluster.get_status(), "status after the drain")["watermark"]
    has_advanced = cluster.wait_for_status(lambda status: status["watermark"] > watermark + 10, 40)
    log(f"watermark 3 s after the drain: {watermark}; now:", describe_status(cluster.get_status()))
    return not has_advanced


run_script(main)
