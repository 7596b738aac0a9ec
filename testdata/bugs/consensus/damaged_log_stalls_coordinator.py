#!/usr/bin/env python3
"""G3: one zeroed sector in the files of the only coordinator leaves it without a term.

The node follows the tip for 100 ledgers. The coordinator is killed, 512 bytes of each of its files are zeroed, and it restarts.
It must report a status within 30 s. --no-trigger leaves the files intact.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1, close_interval="100ms")
    cluster.start()
    cluster.require_synced()
    advance_watermark(cluster, 100)
    cluster.kill("c0")
    if HAS_TRIGGER:
        for path in require([path for path in (cluster.directory / "c0").rglob("*") if path.is_file()], "the coordinator has files"):
            with open(path, "r+b") as file:
                file.seek(4096 if path.stat().st_size > 4096 and path.name != "record" else 0)
                file.write(bytes(min(512, path.stat().st_size)))

    def restart_and_get_status() -> dict | None:
        cluster.start("c0")
        return cluster.get_status()

    status = wait_until(restart_and_get_status, 30)
    log("status:", describe_status(status))
    log("log of c0:\n" + "\n".join((cluster.directory / "c0.log").read_text().splitlines()[-3:]))
    return status is None


run_script(main)
