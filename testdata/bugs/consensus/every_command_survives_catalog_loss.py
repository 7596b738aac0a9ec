"""G3, G4: each command that exits 0 survives the loss of every catalog directly afterwards.

One store is paused during each command, so only a majority has the change. --no-trigger keeps the catalogs.
"""
from harness import *


def main():
    cluster = NetworkCluster(store_count=5, close_interval="500ms")
    cluster.start()
    mirror_count = len(cluster.require_synced()["mirrors"])
    TcpProxy(cluster.get_port("second-mirror"), cluster.get_port("mirror"))
    mirror = cluster.get_url("second-mirror")

    def list_active(status):
        return [store["name"] for store in status["stores"] if not store["draining"]]

    is_lost = False
    for command, is_applied in (
        (["settings", "set", "transient_timeout=17m"], lambda status: status["settings"]["transient_timeout_seconds"] == 1020),
        (["settings", "set", "replicas=3"], lambda status: status["replicas"] == 3),
        (["mirror", "add", mirror], lambda status: len(status["mirrors"]) == mirror_count + 1),
        (["mirror", "remove", cluster.get_url("mirror")], lambda status: len(status["mirrors"]) == mirror_count),
        (["store", "drain", "s3"], lambda status: "s3" not in list_active(status)),
        (["store", "drain", "--cancel", "s3"], lambda status: "s3" in list_active(status)),
        (["settings", "set", "--no-check", "network=none"], lambda _: cluster.get_url("network") not in str(cluster.query_store("s0", "/v1/audit")[1]["trust"])),
        (["store", "drain", "s4"], lambda status: "s4" not in list_active(status)),
    ):
        cluster.send_signal(signal.SIGSTOP, "s4")
        require(cluster.run_admin(*command).returncode == 0, "the command succeeds")
        cluster.kill()
        if HAS_TRIGGER:
            cluster.wipe_disks(*cluster.coordinators)
        cluster.start(*cluster.coordinators, "s4")
        time.sleep(2)  # The store without the change connects first.
        cluster.start()
        if not cluster.wait_for_status(is_applied, 20, "s0"):
            log("the change is lost:", cluster.query_store("s0", "/v1/status"))
            is_lost = True
    return is_lost


run_script(main)
