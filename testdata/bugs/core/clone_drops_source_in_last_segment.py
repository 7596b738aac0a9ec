"""A clone that closes ledgers from meta has a --content-digest below its source's watermark and its endpoint's oldest ledger (C2, C4, B9).

The clone source has the ledgers after that digest. Without the trigger the endpoint retains them too.
With the argument `restore`, the source is a backup.
"""
from common import *


def main(is_triggered):
    CHAIN.update(ledgers=703, upgrades=[[0, 19]])
    cluster = Cluster()
    cluster.spawn_process("network", ["sim", "network", "--data", cluster.chain, "--publish", cluster.directory / "live", "--close-interval", "2s",
                                      "--retention", 100 if is_triggered else 400, "--listen", cluster.get_address("network")])
    require_value(wait_until(lambda: send_request(cluster.get_port("network"), "/")[0], 30), "the network listens")
    flags = ["--network", cluster.get_url("network"), "--workers", 2]
    cluster.spawn_process("source", ["sync", "--data", cluster.directory / "source", "--mirror", cluster.get_url("mirror"), "--listen", cluster.get_address("source-query"), *flags])
    watermark = cluster.wait_until_synced(30, "source")["watermark"]
    ledger = 550
    reply, location = cluster.query_store("source", f"/v1/ledgers/{ledger}")[1], cluster.get_url("source-query")
    if "restore" in sys.argv:
        cluster.run_checked("backup", "--node", location, "--output", location := cluster.directory / "backup")
    cluster.spawn_process("clone", ["sync", "--data", cluster.directory / "clone", "--clone-from", location, "--engine", "meta", "--trusted-hash", f"{ledger}:{reply['hash']}",
                                    "--content-digest", f"{ledger}:{reply['content_digest']}", "--listen", cluster.get_address("clone-query"), *flags])
    is_following = cluster.wait_for_status(lambda status: status["state"] == "synced" and status["watermark"] > watermark + 2, float(os.environ.get("FOLLOW_TIMEOUT", 30)), "clone")
    log_message(summarize_status(cluster.get_status("clone")))
    return not is_following


run_script(main)
