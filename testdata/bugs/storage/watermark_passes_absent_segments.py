"""B1, W2, E3: a new leader raises the watermark over ledgers that no store has, and reports `synced`.

A node at ledger 1023 loses its first segment, whose transactions the mirror lacks. While it is `repairing`, it stores
the ledgers up to 2047, and the watermark stays. The operator stops it, restores the store's disk from the
snapshot at ledger 1023, and starts the coordinator and the store.
Expected: watermark 1023 until 1024 to 2047 are stored again. --no-trigger also restores the coordinator's disk.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1)
    hashes_path = cluster.chain / "trusted-hashes.json"
    all_hashes = hashes_path.read_text()
    hashes_path.write_text(json.dumps([pair for pair in json.loads(all_hashes) if pair[0] <= 1023]))
    cluster.start()
    require(cluster.require_synced()["watermark"] == 1023, "the node syncs to ledger 1023")
    cluster.kill()
    cluster.save_disks("s0", "c0")

    next((cluster.directory / "s0" / "segments").glob("0000000001-*")).unlink()
    next((cluster.chain / "archive").rglob("transactions-0000003f.xdr.gz")).unlink()
    hashes_path.write_text(all_hashes)
    cluster.start()
    require(wait_until(lambda: len(list((cluster.directory / "s0" / "segments").glob("*.segment"))) >= 7, 40), "1024 to 2047 are stored")
    time.sleep(3)  # The leader saves their receipts.
    status = require(cluster.get_status(), "the node reports its status")
    log("before the restore:", describe_status(status))
    require(status["watermark"] == 1023, "the watermark stays during the repair")
    cluster.kill()

    cluster.restore_disks(*(["s0"] if HAS_TRIGGER else ["s0", "c0"]))
    cluster.start("c0", "s0")
    require(cluster.wait_for_status(lambda status: True, 30), "the node reports its status")
    status = cluster.wait_for_status(lambda status: status["watermark"] > 1023, 5) or cluster.get_status()
    log("after the restore:", describe_status(status))
    log("GET /v1/ledgers/1500:", cluster.query_store("s0", "/v1/ledgers/1500"))
    log("status --wait exits", run_binary("status", "--wait", "--timeout", "2s", "--node", cluster.get_url("s0-query")).returncode)
    log("GET /readyz:", cluster.query_store("s0", "/readyz")[0])
    return status["watermark"] > 1023


run_script(main)
