"""G7, W8, S2, S5, Q9: a node that restarts while the mirror lacks the newest checkpoint later halts permanently.

A following node is stopped for two checkpoints. At its restart the mirror has not yet published them, and the
followers catch up from the endpoint. The mirror publishes them 2 s after the node is synced.
Expected: the node stays synced. --no-trigger publishes them before the restart.
"""
from harness import *

PUBLISH_GRACE_SECONDS = 15


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, close_interval="100ms",
                      init_flags=["--publish-grace", f"{PUBLISH_GRACE_SECONDS}s", "--segment-ledgers", 1024])

    def restart_mirror(*flags: object) -> None:
        cluster.kill("mirror")
        cluster.spawn("mirror", ["sim", "mirror", "--data", cluster.chain, "--listen", cluster.get_address("mirror"), *flags])
        require(wait_until(lambda: send_json_request(cluster.get_url("mirror") + "/")[0], 30), "the mirror listens")

    cluster.start()
    cluster.require_synced()
    cluster.send_signal(signal.SIGTERM, *cluster.list_nodes())
    restart_ledger = (cluster.get_tip() + 1 | 63) + 65
    if HAS_TRIGGER:
        restart_mirror()
    require(wait_until(lambda: cluster.get_tip() >= restart_ledger, 60), "two checkpoints close")
    cluster.start()
    log("after the restart:", describe_status(cluster.require_synced()))
    time.sleep(2)
    restart_mirror("--overlay", cluster.directory / "live")
    if not cluster.wait_for_status(lambda status: status["state"] == "halted", PUBLISH_GRACE_SECONDS + 5):
        return False
    time.sleep(120 if "--long" in sys.argv else 10)
    status = require(cluster.get_status(), "the node reports its status")
    log("tip", cluster.get_tip(), describe_status(status))
    if halt := status.get("halt"):
        log("the mirror answers", send_json_request(get_local_url(cluster.get_port("mirror"), "/" + halt["file"]["path"]))[0], "for that file")
    log("GET /readyz:", cluster.query_store("s0", "/readyz")[0], "getHealth:", call_rpc(cluster.get_url("s0-query") + "/rpc", "getHealth"))
    log("status --wait exits", run_binary("status", "--wait", "--timeout", "3s", "--node", cluster.get_url("s0-query")).returncode)
    return True


run_script(main)
