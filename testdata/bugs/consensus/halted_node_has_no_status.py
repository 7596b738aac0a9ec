"""K22, first case (B9, W8, W9): after a cold start with one of three stores lost, a halted node has no status.

One transactions file is absent from the mirror. --no-trigger restarts all three stores.
"""
from harness import *


def main():
    cluster, _ = restart_halted_cluster(omits_store=HAS_TRIGGER)
    if cluster.wait_for_status(lambda status: True, 80):
        return False
    log(cluster.query_store("s0", "/v1/status"))
    log("getLatestLedger:", str(call_rpc(cluster.get_url("s0-query") + "/rpc", "getLatestLedger"))[:200])
    return True


run_script(main)
