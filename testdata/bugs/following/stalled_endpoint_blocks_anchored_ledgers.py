"""S7, S1, B9: an endpoint that answers but has stalled keeps the node from ledgers that the trusted hashes and the mirror supply.

The endpoint stands at ledger 2047. The node also has a trusted hash of ledger 2815, and the mirror has those files.
Expected: watermark 2815. --no-trigger stops the endpoint, so that it refuses connections.
"""
from harness import *

TARGET = 2815


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, close_interval="5ms")
    header_path = cluster.directory / "live" / "history" / "00" / "00" / "0a" / f"history-{TARGET:08x}.json"
    require(wait_until(header_path.exists, 60, interval_seconds=0.01), f"checkpoint {TARGET} is published")
    reply = call_rpc(cluster.get_url("network") + "/rpc", "getLedgers", {"startLedger": TARGET, "pagination": {"limit": 1}})
    cluster.extra_flags["c"] = ["--trusted-hash", f"{TARGET}:{reply['result']['ledgers'][0]['hash']}"]
    cluster.kill("network")
    if HAS_TRIGGER:
        (cluster.directory / "unused").mkdir()
        cluster.spawn("network", ["sim", "network", "--data", cluster.chain, "--publish", cluster.directory / "unused",
                                          "--close-interval", "0", "--listen", cluster.get_address("network")])
        require(wait_until(lambda: send_json_request(cluster.get_url("network") + "/")[0], 30), "the network listens")
    cluster.start()
    require(cluster.wait_for_status(lambda status: status["watermark"] >= 2047, 40), "the node reaches ledger 2047")
    is_at_target = cluster.wait_for_status(lambda status: status["watermark"] >= TARGET, 40)
    log(describe_status(cluster.get_status()))
    return not is_at_target


run_script(main)
