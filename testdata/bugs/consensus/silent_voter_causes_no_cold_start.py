#!/usr/bin/env python3
"""guarantees#lost-and-old-disks: a coordinator that restarts while it is unreachable votes, and the term is no cold start.

One follower and one store are down. The other follower restarts while its ports drop packets, and then becomes reachable.
Expected: status is 503 until the store returns, since a restarted coordinator has voted. No lower watermark is shown.
With --no-trigger its ports refuse connections instead. It needs nftables and its own network namespace.
"""
from harness import *

ATTEMPT_COUNT = 8
TABLE = f"inet silent_voter_{os.getpid()}"


def drop_packets(ports: list[int]) -> None:
    rules = f"table {TABLE} {{\n chain input {{\n type filter hook input priority 0\n tcp dport {{ {', '.join(map(str, ports))} }} drop\n }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def is_term_warm(cluster: NetworkCluster, is_triggered: bool, attempt_index: int) -> bool:
    cluster.start()
    cluster.require_synced()
    time.sleep(4)  # every coordinator is a voter by then
    leader = cluster.get_leader()
    stopped, follower = [name for name in cluster.coordinators if name != leader]
    cluster.kill(stopped, "s2")
    advance_watermark(cluster, 3, "s0")
    if is_triggered:
        drop_packets([cluster.get_port(follower), cluster.get_port(follower) + 1])
    cluster.kill(follower)
    time.sleep(2 + attempt_index * 0.37 % 1)  # This varies the phase of the leader's polls.
    cluster.start(follower)
    time.sleep(1.2)
    if is_triggered:
        subprocess.run(["nft", "delete", "table", *TABLE.split()], check=True)
    status = cluster.wait_for_status(lambda status: True, 6, "s0")
    log(f"watermark {status['watermark']} without s2" if status else str(cluster.query_store("s0", "/v1/status"))[:130])
    return bool(status)


def main() -> bool:
    cluster = NetworkCluster(worker_count=1, close_interval="200ms")
    return any(is_term_warm(cluster, HAS_TRIGGER, index) for index in range(ATTEMPT_COUNT))


run_script(main)
