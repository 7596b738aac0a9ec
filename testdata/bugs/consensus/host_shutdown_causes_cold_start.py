#!/usr/bin/env python3
"""W9, B5: an orderly shutdown of the machine with the leader and one store stops the node until that store returns or is drained.

Both processes get SIGTERM, and DROP_DELAY_SECONDS after the coordinator's exit their ports drop packets, as when the host powers off
or a pod's network is removed. Two coordinators and two stores keep running. Expected: a new leader reports within seconds.
With --no-trigger the ports keep refusing connections. It needs nftables and its own network namespace.
"""
from harness import *

DROP_DELAY_SECONDS = float(os.environ.get("DROP_DELAY_SECONDS", 0.4))
STOP_SIGNAL = signal.Signals[os.environ.get("STOP_SIGNAL", "SIGTERM")]
ATTEMPT_COUNT = 4
TABLE = f"inet host_shutdown_{os.getpid()}"


def drop_packets(ports: list[int]) -> None:
    rules = f"table {TABLE} {{\n chain input {{\n type filter hook input priority 0\n tcp dport {{ {', '.join(map(str, ports))} }} drop\n }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def is_stopped_by_shutdown(cluster: NetworkCluster, is_triggered: bool) -> bool:
    cluster.start()
    cluster.require_synced()
    time.sleep(4)  # every coordinator is a voter by then
    leader, watermark = cluster.get_leader(), advance_watermark(cluster, 5, "s0")
    cluster.send_signal(STOP_SIGNAL, leader, "s2")
    cluster.processes[leader].wait()
    stop_time = time.time()
    time.sleep(DROP_DELAY_SECONDS)
    if is_triggered:
        drop_packets([cluster.get_port(leader), cluster.get_port("s2"), cluster.get_port("s2-query")])
    try:
        if cluster.wait_for_status(lambda status: status["watermark"] > watermark + 10, 20, "s0"):
            log(f"the watermark has advanced by 10 ledgers {time.time() - stop_time:.1f} s after the stop")
            cluster.processes["s2"].wait(30)
            return False
        reply = cluster.query_store("s0", "/v1/status")
        log("after 20 s:", reply)
        require(reply[0] == 503 and "s2" in str(reply[1]), f"status is 503 and names s2, actual {reply}")
        return True
    finally:
        if is_triggered:
            subprocess.run(["nft", "delete", "table", *TABLE.split()], check=True)


def main() -> bool:
    cluster = NetworkCluster(worker_count=1, close_interval="200ms")
    # The election must end within 1 s after the first dropped packet, and its time is random.
    return any(is_stopped_by_shutdown(cluster, HAS_TRIGGER) for _ in range(ATTEMPT_COUNT))


run_script(main)
