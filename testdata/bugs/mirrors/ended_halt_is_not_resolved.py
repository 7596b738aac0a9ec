"""The error of a halt must move to resolved_errors once the mirror is repaired (S8).

Without the trigger the error is that of a damaged segment.
"""
from harness import *


def main():
    PUBLIC_CHAIN.update(ledgers=511)
    cluster = NetworkCluster(1, 1)
    path = cluster.chain / "archive/transactions/00/00/01/transactions-0000013f.xdr.gz"
    content = path.read_bytes()
    if HAS_TRIGGER:
        path.write_bytes(content[:50])
    cluster.start()
    if not HAS_TRIGGER:
        cluster.require_synced()
        with open(next(cluster.directory.glob("s0/segments/*")), "r+b") as segment_file:
            segment_file.write(b"damage")
        run_binary("verify", "--node", cluster.get_url("s0-query"))
    log(describe_status(require(cluster.wait_for_status(lambda status: status["errors"], 30), "status has an error")))
    time.sleep(8)
    path.write_bytes(content)
    status = require(cluster.wait_for_status(lambda status: status["state"] == "synced" and not status["errors"], 90), "the error ends")
    is_resolved = cluster.wait_for_status(lambda status: status["resolved_errors"], 5)
    log("resolved_errors:", cluster.get_status()["resolved_errors"])
    return not is_resolved


run_script(main)
