"""G3, G4: `settings set` succeeds although no store has the change, and the loss of the catalog then reverts it.

The only store is restarting during the command. --no-trigger leaves the store running.
"""
from harness import *


def main():
    cluster = NetworkCluster(coordinator_count=1, store_count=1)
    cluster.start()
    cluster.require_synced()
    if HAS_TRIGGER:
        cluster.kill("s0")
        time.sleep(0.5)
    try:
        if cluster.run_admin("settings", "set", "transient_timeout=17m", timeout_seconds=90).returncode != 0:
            return False
    except subprocess.TimeoutExpired:
        return False
    cluster.kill()
    cluster.wipe_disks("c0")
    cluster.start()
    actual_seconds = cluster.require_synced()["settings"]["transient_timeout_seconds"]
    log(f"transient_timeout_seconds: expected 1020, actual {actual_seconds}")
    return actual_seconds != 1020


run_script(main)
