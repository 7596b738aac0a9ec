#!/usr/bin/env python3
"""B7, W1: a coordinator that restarts while it is unreachable votes before it has caught up.

One follower and one store are down. The other follower restarts on an old disk while its port drops packets, and then becomes reachable.
Expected: no lower watermark, also once the leader has failed. With --no-trigger its port refuses connections instead.
In the last attempts the leader fails before that restart, so that it cannot update the old disk.
It needs nftables and its own network namespace.
"""
from harness import *

ATTEMPT_COUNT = 8
LEADERLESS_ATTEMPT_COUNT = 2
TABLE = f"inet silent_voter_{os.getpid()}"


def drop_packets(ports: list[int]) -> None:
    rules = f"table {TABLE} {{\n chain input {{\n type filter hook input priority 0\n tcp dport {{ {', '.join(map(str, ports))} }} drop\n }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def has_watermark_fallen(cluster: NetworkCluster, is_triggered: bool, attempt_index: int) -> bool:
    cluster.start()
    cluster.require_synced()
    time.sleep(4)  # every coordinator is a voter by then
    leader = cluster.get_leader()
    stopped, follower = [name for name in cluster.coordinators if name != leader]
    cluster.kill(stopped, "s2")
    cluster.send_signal(signal.SIGSTOP, follower)
    cluster.save_disks(follower)
    cluster.send_signal(signal.SIGCONT, follower)
    watermark = advance_watermark(cluster, 3, "s0")
    is_leaderless = attempt_index >= ATTEMPT_COUNT
    if is_triggered:
        drop_packets([cluster.get_port(follower)])
    cluster.kill(follower)
    cluster.restore_disks(follower)
    time.sleep(2 + attempt_index * 0.37 % 1)  # This varies the phase of the leader's polls.
    if is_leaderless:
        cluster.kill(leader)
    cluster.start(follower)
    time.sleep(1.2)
    if is_triggered:
        subprocess.run(["nft", "delete", "table", *TABLE.split()], check=True)
    if not is_leaderless:
        watermark = max(watermark, advance_watermark(cluster, 0, "s0"))
        cluster.kill(leader)
    return check_watermark_fall(cluster, watermark, "s0", 6) or check_recovery(cluster, watermark, "s0")


def main() -> bool:
    cluster = NetworkCluster(worker_count=1, close_interval="200ms")
    return any(has_watermark_fallen(cluster, HAS_TRIGGER, index) for index in range(ATTEMPT_COUNT + LEADERLESS_ATTEMPT_COUNT))


run_script(main)
