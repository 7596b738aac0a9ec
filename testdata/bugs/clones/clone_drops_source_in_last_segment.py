"""A clone that closes ledgers from meta has a --content-digest below its source's watermark and its endpoint's oldest ledger (C2, C4, B9).

The clone source has the ledgers after that digest. Without the trigger the endpoint retains them too.
With the argument `restore`, the source is a backup.
"""
from harness import *


def main():
    PUBLIC_CHAIN.update(ledgers=703, upgrades=[[0, 19]])
    cluster = NetworkCluster()
    cluster.spawn("network", ["sim", "network", "--data", cluster.chain, "--publish", cluster.directory / "live", "--close-interval", "2s",
                                      "--retention", 100 if HAS_TRIGGER else 400, "--listen", cluster.get_address("network")])
    require(wait_until(lambda: send_json_request(cluster.get_url("network") + "/")[0], 30), "the network listens")
    flags = ["--network", cluster.get_url("network"), "--workers", 2]
    cluster.spawn("source", ["sync", "--data", cluster.directory / "source", "--mirror", cluster.get_url("mirror"), "--listen", cluster.get_address("source-query"), *flags])
    watermark = cluster.require_synced(30, "source")["watermark"]
    ledger = 550
    reply, location = cluster.query_store("source", f"/v1/ledgers/{ledger}")[1], cluster.get_url("source-query")
    if "restore" in sys.argv:
        run_binary("backup", "--node", location, "--output", location := cluster.directory / "backup", check=True)
    cluster.spawn("clone", ["sync", "--data", cluster.directory / "clone", "--clone-from", location, "--engine", "meta", "--trusted-hash", f"{ledger}:{reply['hash']}",
                                    "--content-digest", f"{ledger}:{reply['content_digest']}", "--listen", cluster.get_address("clone-query"), *flags])
    is_following = cluster.wait_for_status(lambda status: status["state"] == "synced" and status["watermark"] > watermark + 2, float(os.environ.get("FOLLOW_TIMEOUT", 30)), "clone")
    log(describe_status(cluster.get_status("clone")))
    return not is_following


run_script(main)
