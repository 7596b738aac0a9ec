#!/usr/bin/env python3
"""S8: status says "delete .store-0.admission, or each start of the store needs a leader", and keeps that error after the deletion.

A new node replaces an earlier one with the same configuration. Its store sees the parent directory read-only, as under ProtectSystem=strict.
The operator deletes the file. --no-trigger deletes it before the start. Takes 80 s, since a store reports an error for a minute. Uses load/common.py.
"""
import shutil

from harness import *


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(SMALL_CHAIN), worker_count=1).start()
    cluster.require_synced()
    for name, process in cluster.processes.items():
        kill_process(process)
        shutil.rmtree(cluster.directory / name)
    for path in cluster.config_path.parent.glob("*.members"):
        path.unlink()
    data_directory, copy_path = cluster.directory / "store-0", cluster.directory / ".store-0.admission"
    data_directory.mkdir()
    if not HAS_TRIGGER:
        copy_path.unlink()
    mounts = 'mount --bind "$0" "$0" && mount --bind "$0/store-0" "$0/store-0" && mount -o remount,bind,ro "$0" && exec "$@"'
    spawn_process(["unshare", "--mount", "sh", "-c", mounts, cluster.directory, BINARY, *cluster.get_arguments("store-0")], cluster.directory / "store-0.log")
    cluster.start("coordinator-0", "worker-0").require_synced()

    def list_errors() -> list[str]:
        return [error["message"] for error in cluster.get_status()["errors"] if "needs a leader" in error["message"]]

    if HAS_TRIGGER:
        log(require_within(list_errors, "asking for the deletion"))
        copy_path.unlink()
    with contextlib.suppress(TimeoutError):
        require_within(lambda: not list_errors(), "resolved", 75)
    log("errors after the deletion:", list_errors())
    return bool(list_errors())


run_script(check_bug)
