"""G7, W8, S2, S5, Q9: a node that restarts while the mirror lacks the newest checkpoint later halts permanently.

A following node is stopped for two checkpoints. At its restart the mirror has not yet published them, and the
followers catch up from the endpoint. The mirror publishes them 2 s after the node is synced.
Expected: the node stays synced. --no-trigger publishes them before the restart.
"""
from common import *

PUBLISH_GRACE_SECONDS = 15


def main(is_triggered: bool) -> bool:
    cluster = Cluster(coordinator_count=1, store_count=1, close_interval="100ms",
                      init_flags=["--publish-grace", f"{PUBLISH_GRACE_SECONDS}s", "--segment-ledgers", 1024])

    def restart_mirror(*flags: object) -> None:
        cluster.kill_nodes("mirror")
        cluster.spawn_process("mirror", ["sim", "mirror", "--data", cluster.chain, "--listen", cluster.get_address("mirror"), *flags])
        require_value(wait_until(lambda: send_request(cluster.get_port("mirror"), "/")[0], 30), "the mirror listens")

    cluster.start_nodes()
    cluster.wait_until_synced()
    cluster.send_signal(signal.SIGTERM, *cluster.list_nodes())
    restart_ledger = (cluster.get_tip() + 1 | 63) + 65
    if is_triggered:
        restart_mirror()
    require_value(wait_until(lambda: cluster.get_tip() >= restart_ledger, 60), "two checkpoints close")
    cluster.start_nodes()
    log_message("after the restart:", summarize_status(cluster.wait_until_synced()))
    time.sleep(2)
    restart_mirror("--overlay", cluster.directory / "live")
    if not cluster.wait_for_status(lambda status: status["state"] == "halted", PUBLISH_GRACE_SECONDS + 5):
        return False
    time.sleep(120 if "--long" in sys.argv else 10)
    status = require_value(cluster.get_status(), "the node reports its status")
    log_message("tip", cluster.get_tip(), summarize_status(status))
    if halt := status.get("halt"):
        log_message("the mirror answers", send_request(cluster.get_port("mirror"), "/" + halt["file"]["path"])[0], "for that file")
    log_message("GET /readyz:", cluster.query_store("s0", "/readyz")[0], "getHealth:", call_rpc(cluster.get_port("s0-query"), "getHealth"))
    log_message("status --wait exits", cluster.run_command("status", "--wait", "--timeout", "3s", "--node", cluster.get_url("s0-query")).returncode)
    return True


run_script(main)
