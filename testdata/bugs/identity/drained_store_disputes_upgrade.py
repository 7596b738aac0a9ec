#!/usr/bin/env python3
"""G3, G6: without a catalog, sync takes a store that an earlier release drained for another node, and serves nothing.

LEDGERSYNC_FORMAT_1_BINARY (b07d963; 3b8b471 also works) syncs three stores, drains store-0, and runs once more.
The catalog is deleted, and BINARY starts on the directory. --no-trigger omits the drain.
"""
from harness import *


def main() -> bool:
    earlier_binary = require(os.environ.get("LEDGERSYNC_FORMAT_1_BINARY"), "LEDGERSYNC_FORMAT_1_BINARY is set")
    cluster = NetworkCluster(coordinator_count=1)
    data_directory = cluster.directory / "node"

    def start_sync(binary: str) -> None:
        cluster.processes["sync"] = subprocess.Popen([
            binary, "sync", "--data", data_directory, "--mirror", cluster.get_url("mirror"), "--trusted-hashes", cluster.chain / "trusted-hashes.json",
            "--engine", "none", "--stores", "3", "--replicas", "2", "--workers", "1", "--listen", cluster.get_address("sync-query"),
        ], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def stop_sync() -> None:
        cluster.send_signal(signal.SIGTERM, "sync")
        cluster.processes["sync"].wait()

    start_sync(earlier_binary)
    cluster.require_synced(60, "sync")
    if HAS_TRIGGER:
        subprocess.run([earlier_binary, "store", "drain", "store-0", "--data", data_directory], check=True, timeout=60)
        require(cluster.wait_for_status(lambda status: len(status["stores"]) == 2, 30, "sync"), "the drain ends")
    stop_sync()
    start_sync(earlier_binary)
    cluster.require_synced(60, "sync")
    stop_sync()
    shutil.rmtree(data_directory / "coordinator-0")
    start_sync(BINARY)
    status = cluster.wait_for_status(lambda status: status["state"] == "synced", 20, "sync")
    for path in ("/v1/status", "/v1/ledgers/100"):
        log(path, str(cluster.query_store("sync", path))[:200])
    stop_sync()
    return status is None


run_script(main)
