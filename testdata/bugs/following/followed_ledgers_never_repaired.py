"""D4, B9, S3: without its endpoint, a node never repairs the ledgers that it followed after the last anchored checkpoint.

The endpoint is gone, the mirror has every file, and one short segment below the watermark is lost.
Expected: a repair from the mirror, since the watermark's header hash proves those ledgers, or at least a halt.
--no-trigger loses a full segment instead.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, close_interval="300ms")
    cluster.start()
    cluster.require_synced()
    watermark = advance_watermark(cluster, 5)
    cluster.kill()
    require(watermark < 2108, "the node stops before checkpoint 2111")
    require(wait_until(lambda: list((cluster.directory / "live").rglob("history-0000083f.json")), 60), "checkpoint 2111 is published")
    cluster.kill("network")
    for path in (cluster.directory / "s0" / "segments").glob("0000002048-*" if HAS_TRIGGER else "0000001792-*"):
        path.unlink()
    cluster.start()
    is_resolved = cluster.wait_for_status(lambda status: not status["unavailable_ranges"] or status.get("halt"), 35)
    log(describe_status(require(cluster.get_status(), "the node reports its status")))
    log("GET of an unknown transaction:", cluster.query_store("s0", "/v1/transactions/" + "11" * 32))
    return not is_resolved


run_script(main)
