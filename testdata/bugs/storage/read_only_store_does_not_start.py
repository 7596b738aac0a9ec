"""G7, W3: a store whose disk was remounted read-only serves until it is restarted, and then exits 1 at every start.

The script mounts a tmpfs, so it needs root. --no-trigger leaves the disk writable.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1)
    directory = cluster.directory / "s0"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
    try:
        cluster.start()
        cluster.require_synced()
        time.sleep(3)
        if HAS_TRIGGER:
            require(wait_until(lambda: subprocess.run(["mount", "-o", "remount,ro", directory]).returncode == 0, 10), "the disk becomes read-only")
        require(cluster.query_store("s0", "/v1/ledgers/300")[0] == 200, "the store serves before its restart")
        cluster.kill("s0")
        cluster.start("s0")
        is_serving = wait_until(lambda: cluster.query_store("s0", "/v1/ledgers/300")[0] == 200, 10)
        log(f"exit code {cluster.processes['s0'].poll()}:", (cluster.directory / "s0.log").read_text().splitlines()[-1])
        return not is_serving
    finally:
        cluster.kill()
        subprocess.run(["umount", directory])


run_script(main)
