#!/usr/bin/env python3
"""W5: after a coordinator's long partition has ended, the next failure of the leader leaves no leader for far more than 3 s.

The leader is cut off for PARTITION_SECONDS. 4 s after the link has returned, its successor is killed.
--no-trigger shortens the partition to 5 s. Needs root, nft, setpriv and unshare.
"""
from harness import *

PARTITION_SECONDS, MAX_ELECTION_SECONDS, FIRST_GROUP_ID = float(os.environ.get("PARTITION_SECONDS", 29)), 10, 47000


def run_nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def cut_link(cluster: NetworkCluster, *names: str) -> None:
    for source, target in (names, names[::-1]):
        port = cluster.get_port(target)
        run_nft(f"add rule inet faults output meta skgid {FIRST_GROUP_ID + cluster.list_nodes().index(source)} tcp dport {port}-{port + 1} drop\n")


def main() -> bool:
    cluster = NetworkCluster(worker_count=1, close_interval="200ms")
    for index, name in enumerate(cluster.list_nodes()):
        cluster.prefixes[name] = ("setpriv", "--regid", FIRST_GROUP_ID + index, "--clear-groups")
    run_nft("add table inet faults\nadd chain inet faults output { type filter hook output priority 0; }\n")
    cluster.start()
    cluster.require_synced()
    time.sleep(4)  # Every coordinator is a voter by then.
    isolated = cluster.get_leader()
    for name in set(cluster.list_nodes()) - {isolated}:
        cut_link(cluster, isolated, name)
    time.sleep(PARTITION_SECONDS if HAS_TRIGGER else 5)
    run_nft("flush chain inet faults output\n")
    time.sleep(4)
    leader = cluster.get_leader()
    require(leader != isolated, "another coordinator leads")
    if "--cut" in sys.argv:
        for name in set(cluster.list_nodes()) - {isolated, leader}:
            cut_link(cluster, leader, name)
    else:
        cluster.kill(leader)
    start_time = time.time()
    status = cluster.wait_for_status(lambda status: status["leader"][-1] != leader[-1], 40)
    elapsed = time.time() - start_time
    log(f"{isolated} was cut off, and {leader} failed; leader after {elapsed:.1f} s:", status and status["leader"])
    return elapsed > MAX_ELECTION_SECONDS


if not os.environ.get("HAS_NETWORK_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv], {**os.environ, "HAS_NETWORK_NAMESPACE": "1"})
run_script(main)
