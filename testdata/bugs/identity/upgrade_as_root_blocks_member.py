#!/usr/bin/env python3
"""`upgrade`, run by root, leaves a record that the coordinator's user cannot read. It exits 0, and the node has no status afterwards.

The members run as an unprivileged user, as under deploy/systemd. LEDGERSYNC_ETCD_BINARY is a build of ad0d03ff. Requires root and setpriv.
`upgrade` gets the coordinator's directory, which its help allows, and which a node of 3652da2 or earlier requires.
Expected: the node is synced after the upgrade, or `upgrade` refuses. With --no-trigger the members' user runs `upgrade`.
"""
from harness import *

USER_ID = 65534
USER_PREFIX = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]


def check_upgrade() -> bool:
    name = "coordinator-0"
    WORK_DIRECTORY.chmod(0o755)
    old_binary = shutil.copy(os.environ["LEDGERSYNC_ETCD_BINARY"], WORK_DIRECTORY / "old-binary")
    new_binary = shutil.copy(BINARY, WORK_DIRECTORY / "new-binary")
    cluster = Cluster("cluster", *get_source_flags(generate_chain(ledger_count=1023)), store_count=3, worker_count=1, binary=str(old_binary))
    subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", cluster.directory], check=True)
    cluster.prefixes = dict.fromkeys(cluster.list_nodes(), USER_PREFIX)
    cluster.start().require_synced()
    cluster.stop()

    command = [new_binary, "upgrade", "--config", cluster.config_path, "--data", cluster.directory / name]
    result = subprocess.run([*([] if HAS_TRIGGER else USER_PREFIX), *command], capture_output=True, text=True)
    log("upgrade exits", result.returncode, get_last_lines(result.stderr, 1))
    if result.returncode != 0:
        require(HAS_TRIGGER, "upgrade succeeds for the owner of the directory")
        return False
    log("files of root:", [path.name for path in (cluster.directory / name).iterdir() if path.stat().st_uid == 0])
    cluster.binary = str(new_binary)
    cluster.start()
    status = wait_until(lambda: cluster.get_status("store-1").get("state") == "synced", 15)
    log(f"{name} has the exit code {cluster.processes[name].poll()}:", get_last_lines(cluster.read_log(name), 1))
    log("status:", str(cluster.query_store("store-1", "/v1/status"))[:300])
    return not status or not cluster.is_running(name)


run_script(check_upgrade)
