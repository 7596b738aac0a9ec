"""M3, B2, B8: at protocol 25 a lake adds one update that lowers the TTL of contract code. The node must refuse that copy, or answer as with the true lake.

With --no-trigger both nodes read the true lake.
"""
from harness import *

PASSPHRASE = "(V) (;,,;) (V)"


def check():
    directory = create_directory()
    forgery = run_xdrtool("recorded", get_reference_path("meta-chains/unit-protocol-26-soroban.xdr.zst"), 23, PASSPHRASE, directory, "shorten-ttl")
    log("forgery:", forgery)
    replies = []
    for lake in ("true-lake", "false-lake" if HAS_TRIGGER else "true-lake"):
        node = start_node("--mirror", directory / "archive", "--trusted-hash", forgery["trusted_hash"], "--network-passphrase", PASSPHRASE, "--engine", "meta",
                    "--meta-source", directory / lake, "--publish-grace", "5s", worker_count=1)
        status = node.wait_while_running(lambda status: status["state"] in ("synced", "halted"))
        assert status, node.read_all_logs()
        if status["state"] == "halted":
            assert replies, describe_status(status)
            return status["watermark"] < forgery["ledger"], "the node halted: " + describe_status(status)
        entries = call_rpc(node.url + "/rpc", "getLedgerEntries", {"keys": [forgery["key"]]})["result"]["entries"]
        replies.append([entry.get("liveUntilLedgerSeq") for entry in entries])
        log(lake, describe_status(status), "provenance", status["provenance"], "liveUntilLedgerSeq", replies[-1])
        node.kill()
    return replies[0] == replies[1], f"liveUntilLedgerSeq of getLedgerEntries: expected {replies[0]}, actual {replies[1]} (0 means archived), provenance {status['provenance']}"


run_case(check)
