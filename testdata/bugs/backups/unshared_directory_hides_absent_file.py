#!/usr/bin/env python3
"""backup exits 0 and reports a repair, although the store wrote the absent file to its own, unshared directory of the same path.

The store has --backup-location, and another file system at that path, as if the shared volume were not mounted. Requires root.
Expected: backup exits 1, or `verify --backup` passes after it. With --no-trigger the directory is shared.
"""
from harness import *


def check_backup() -> bool:
    backup = create_directory("backup-")
    cluster = Cluster("cluster", *get_source_flags(generate_chain()), worker_count=1).start()
    cluster.require_synced()
    run_checked("backup", "--node", cluster.url, "--output", backup)
    cluster.stop()
    cluster.extra_flags["s"] = ["--backup-location", backup]
    if HAS_TRIGGER:
        cluster.prefixes["store-0"] = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs unshared "$0" && exec "$@"', backup]
    cluster.start().require_synced()
    (backup / get_checkpoint_path("ledger", 700)).unlink()
    backup_exit_code, output = run_command("backup", "--node", cluster.url, "--output", backup)
    log("backup exits", backup_exit_code, output.splitlines()[0])
    verify_exit_code, output = run_command("verify", "--backup", backup)
    log("verify --backup exits", verify_exit_code, output.splitlines()[0])
    return backup_exit_code == 0 and verify_exit_code != 0


run_script(check_backup)
