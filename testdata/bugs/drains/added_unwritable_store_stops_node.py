#!/usr/bin/env python3
"""G1, D2: a second store that is added with a full disk stops the watermark, status and RPC, and no reply names it.

One store, replicas=1. Expected: the watermark advances. --no-trigger leaves the new disk empty. Requires root, for a tmpfs.
"""
import contextlib

from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1, close_interval="500ms", init_flags=("--replicas", 1))
    cluster.start()
    cluster.require_synced()
    mount_point = cluster.directory / "s1"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "ledgersync-test", mount_point], check=True)
    try:
        if HAS_TRIGGER:
            with contextlib.suppress(OSError):
                (mount_point / "filler").write_bytes(bytes(65 << 20))
        cluster.add_store("s1")
        time.sleep(3)
        tip = cluster.get_tip()
        has_advanced = cluster.wait_for_status(lambda status: status["watermark"] > tip, 20, "s0")
        log(f"tip {cluster.get_tip()}:", describe_status(cluster.query_store("s0", "/v1/status")[1]))
        log("getLatestLedger:", str(call_rpc(cluster.get_url("s0-query") + "/rpc", "getLatestLedger"))[:200])
        return not has_advanced
    finally:
        cluster.kill()
        subprocess.run(["umount", "-l", mount_point])


run_script(main)
