"""Two stores cannot reach each other, but reach the workers and the coordinator. The watermark must advance after one of them restarts.

Needs root in a network namespace of its own, nft and setpriv. With --no-trigger the link is cut, but no store restarts.
"""
from harness import *

FIRST_GROUP_ID = 26000
OBSERVATION_SECONDS = 45  # The next full segment, which would end the stall, is over 90 s away.


def run_nft(text: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def check() -> list[str]:
    cluster = NetworkCluster(coordinator_count=1, store_count=2, close_interval="500ms")
    for index, name in enumerate(cluster.stores):
        cluster.prefixes[name] = ["setpriv", "--regid", FIRST_GROUP_ID + index, "--clear-groups"]
    cluster.start().require_synced()
    run_nft("add table inet faults\nadd chain inet faults drops { type filter hook output priority 0; }\n" + "".join(
        f"add rule inet faults drops meta skgid {FIRST_GROUP_ID + index} tcp dport {cluster.get_port(cluster.stores[1 - index])} drop\n" for index in (0, 1)))
    cleanup.callback(subprocess.run, ["nft", "delete table inet faults"])
    time.sleep(6)
    log("with the cut link, the watermark reaches", advance_watermark(cluster, 10))
    if HAS_TRIGGER:
        cluster.stop("s1")
        time.sleep(2)
        cluster.start("s1")
    tip = cluster.get_tip()
    if cluster.wait_for_status(lambda status: status["watermark"] > tip, OBSERVATION_SECONDS):
        return []
    status = require(cluster.get_status(), "the node reports its status")
    require(all(store["connected"] for store in status["stores"]), "both stores are connected")
    return [f"the watermark is below {tip} after {OBSERVATION_SECONDS} s, and the tip is {cluster.get_tip()}: {describe_status(status)}"]


run_script(check)
