#!/usr/bin/env python3
"""W3, D2: a store that is upgraded on a full disk does not record its node once there is space, and then serves nothing without a leader.

The environment variable LEDGERSYNC_PROTOCOL_3_BINARY is the path of the build of 3652da2. The script mounts a tmpfs in its own mount namespace.
--no-trigger leaves the disk unfilled.
"""
import os
import sys

if "HAS_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})

from harness import *


def check_store(cluster, directory):
    cluster.start().require_synced()
    cluster.stop()
    fill_path = directory / "fill"
    with contextlib.suppress(OSError):
        fill_path.write_bytes(bytes(40 << 20 if HAS_TRIGGER else 0))
    cluster.upgrade()
    cluster.start().require_synced()
    time.sleep(2)
    fill_path.unlink()
    wait_until(lambda: not cluster.get_status().get("errors", True), int(os.environ.get("WAIT_SECONDS", 30)))
    log(describe_status(cluster.get_status()), "| files:", sorted(os.listdir(directory)))
    cluster.stop()
    cluster.start("store-0")
    is_served = wait_until(lambda: send_request(cluster.url + "/v1/ledgers/5")[0] == 200, 5)
    status_code, body = send_request(cluster.url + "/v1/ledgers/5")
    log("GET /v1/ledgers/5 without a coordinator:", status_code, body[:200])
    return not is_served


def check_upgrade():
    earlier_binary = os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY")
    require(earlier_binary, "LEDGERSYNC_PROTOCOL_3_BINARY is not set")
    cluster = Cluster("cluster", *get_source_flags(generate_chain(ledger_count=511, binary=earlier_binary)), binary=earlier_binary)
    directory = cluster.directory / "store-0"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", directory], check=True)
    try:
        return check_store(cluster, directory)
    finally:
        subprocess.run(["umount", "--lazy", directory])


run_script(check_upgrade)
