"""K6 (B1): a ledger is reported as synced without end although ledgers below it have no copy.

Two of three stores lose their disks after the mirror has lost its transactions files. --no-trigger leaves the
mirror intact, and the node then repairs itself.
"""
from harness import *

OBSERVATION_SECONDS = 45


def main():
    cluster = NetworkCluster(coordinator_count=1)
    cluster.start()
    watermark = cluster.require_synced()["watermark"]
    cluster.kill("s0", "s1", *cluster.workers)
    cluster.wipe_disks("s0", "s1", *cluster.workers)
    if HAS_TRIGGER:
        shutil.rmtree(cluster.chain / "archive" / "transactions")
    cluster.start()
    time.sleep(2)
    if cluster.wait_for_status(lambda status: status["state"] == "synced" and not status["unavailable_ranges"], OBSERVATION_SECONDS):
        log("repaired")
        return False
    status = require(cluster.get_status(), "status is available")
    ledger = require(status["unavailable_ranges"], "some ledgers have no copy")[0]["first"]
    code, body = cluster.query_store("s2", f"/v1/ledgers/{ledger}")
    log(describe_status(status))
    log(f"GET /v1/ledgers/{ledger}: {code} {body}; getHealth: {call_rpc(get_local_url(cluster.get_port('s2-query'), '/rpc'), 'getHealth')}")
    return status.get("synced_ledger", status["watermark"]) == watermark and code != 200


run_script(main)
