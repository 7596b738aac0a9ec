#!/usr/bin/env python3
"""G3, guarantees.md ("A catalog is damaged"): one zeroed sector in etcd's log leaves the only coordinator without a term.

The node follows the tip for 100 ledgers. The coordinator is killed, 512 bytes of its log are zeroed, and it restarts.
It must discard the catalog and report a status within 30 s. --no-trigger leaves the log intact.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1, close_interval="100ms")
    cluster.start()
    cluster.require_synced()
    advance_watermark(cluster, 100)
    cluster.kill("c0")
    if HAS_TRIGGER:
        with open(require(next((cluster.directory / "c0").rglob("*.wal"), None), "the catalog has a log"), "r+b") as log_file:
            log_file.seek(4096)
            log_file.write(bytes(512))

    def restart_and_get_status() -> dict | None:
        cluster.start("c0")
        return cluster.get_status()

    status = wait_until(restart_and_get_status, 30)
    log("status:", describe_status(status))
    log("log of c0:\n" + "\n".join((cluster.directory / "c0.log").read_text().splitlines()[-3:]))
    return status is None


run_script(main)
