#!/usr/bin/env python3
"""S8: a failed write into `admission_directory` is not repeated, and status lists it as resolved after a minute although the copy is absent.

The directory is on a full tmpfs, which gets free space after the sync. --no-trigger leaves it empty. Requires root.
"""
import contextlib

from harness import *


def main() -> bool:
    PUBLIC_CHAIN["ledgers"] = 127
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1)
    mount_point = cluster.directory / "admission"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "ledgersync-test", mount_point], check=True)
    try:
        with contextlib.suppress(OSError):
            (mount_point / "filler").write_bytes(bytes(1 << 20 if HAS_TRIGGER else 0))
        cluster.extra_flags["s0"] = ["--admission-directory", mount_point]
        cluster.start()
        cluster.require_synced()
        (mount_point / "filler").unlink()
        status = cluster.wait_for_status(lambda status: not status["errors"], 80)
        has_copy = any(mount_point.glob("*.admission"))
        log("copy exists:", has_copy, "; resolved_errors:", status and [error["message"][:40] for error in status["resolved_errors"]])
        return bool(status) and not has_copy
    finally:
        cluster.kill()
        subprocess.run(["umount", "-l", mount_point])


run_script(main)
