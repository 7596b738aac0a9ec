"""W3: after a kill of every process, the stores refuse reported ledgers that they hold until a coordinator returns.

Every process is killed as soon as status reports the target. Only the stores start again.
--no-trigger waits 2 s before the kill.
"""
from harness import *


def main():
    for attempt in range(3):  # The stores flush every 250 ms, so a flush may fall between the report and the kill.
        cluster = NetworkCluster()
        cluster.start()
        status = require(wait_until(lambda: (status := cluster.get_status("s0")) and status["state"] == "synced" and status, 60, interval_seconds=0.002), "the node syncs")
        time.sleep(0 if HAS_TRIGGER else 2)
        cluster.kill()
        cluster.start(*cluster.stores)
        require(wait_until(lambda: all(cluster.query_store(name, "/healthz")[0] == 200 for name in cluster.stores), 20), "the stores start")
        path = f"/v1/ledgers/{status['watermark']}"
        replies = {name: cluster.query_store(name, path) for name in cluster.stores}
        holders = [name for name in cluster.stores if any((cluster.directory / name / "segments").glob(f"*-{status['watermark']:010d}-*"))]
        log(f"GET {path}, held by {holders}:", {name: code if code == 200 else (code, body) for name, (code, body) in replies.items()})
        cluster.kill()
        if all(replies[name][0] != 200 for name in require(holders, "a store holds the last segment")):
            return True
    return False


run_script(main)
