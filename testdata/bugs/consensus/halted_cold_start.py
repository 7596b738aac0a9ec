"""K22, first case (B9, W8, W9): after a cold start with one of three stores lost, a halted node does not show its halt.

One transactions file is absent from the mirror. --no-trigger restarts all three stores.
"""
from harness import *


def main():
    cluster, status = restart_halted_cluster(omits_store=HAS_TRIGGER)

    def is_halt_shown():
        # The absent store may hold a higher watermark, so the reply may be a 503 that names that store and the halt.
        code, body = cluster.query_store("s0", "/v1/status")
        return code == 200 or HAS_TRIGGER and code == 503 and "s2" in str(body) and "transactions-0000047f" in str(body)

    if wait_until(is_halt_shown, 80):
        if HAS_TRIGGER:
            require(cluster.remove_lost_member("s2"), "s2 is removed")
        if check_watermark_fall(cluster, status["watermark"], "s0"):
            return True
        return not cluster.wait_for_status(lambda status: status["state"] == "halted", 60)
    log(cluster.query_store("s0", "/v1/status"))
    log("getLatestLedger:", str(call_rpc(cluster.get_url("s0-query") + "/rpc", "getLatestLedger"))[:200])
    return True


run_script(main)
