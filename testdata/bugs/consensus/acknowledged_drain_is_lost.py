#!/usr/bin/env python3
"""The removal of a lost store during a cold start exits 0, and a restart of the coordinator with its disk undoes it.

Two of five stores are gone, and the coordinator restarts between their removals. Expected: a removal that exits 0 lasts. One that
exits 4 is pending, so the node may name that store again, and a repeated command then ends the wait. --no-trigger omits the restart.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=5, worker_count=1, init_flags=["--replicas", 3])
    cluster.start()
    cluster.require_synced()
    cluster.kill()
    cluster.start("c0", "s0", "s1", "s2", "w0")

    def remove_member(name: str) -> int:
        require(wait_until(lambda: send_request(cluster.get_url("c0"))[0], 20), "c0 listens")
        exit_code = cluster.run_admin("member", "remove", "--lost", name, "--unsafe").returncode  # Two members need it.
        require(exit_code in (0, 4), f"the removal of {name} is complete or pending")
        return exit_code

    first_exit_code = remove_member("s3")
    if HAS_TRIGGER:
        cluster.kill("c0")
        cluster.start("c0")
    if remove_member("s4") == 4:
        reply = cluster.query_store("s0", "/v1/status")
        log(reply)
        if first_exit_code == 0 or "s3" not in str(reply) or remove_member("s3") != 0:
            return True
    return not cluster.wait_for_status(lambda status: True, 10, "s0")


run_script(main)
