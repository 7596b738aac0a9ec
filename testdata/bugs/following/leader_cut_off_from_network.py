"""B5, W9, B17: a leader that cannot reach the network endpoint is never replaced, and starts no follower.

Only the leader's connections to the endpoint are closed; the other coordinators and the workers reach it.
Expected: the node is ready again within seconds. --no-trigger cuts off another coordinator instead.
--engine-none shows that the watermark then stops.
"""
from harness import *


class ProcessFilterProxy(TcpProxy):
    """Closes the connections of the process blocked_pid."""

    blocked_pid = None

    def serve_connection(self, client: socket.socket) -> None:
        if self.blocked_pid and has_local_port(self.blocked_pid, client.getpeername()[1]):
            client.close()
        else:
            super().serve_connection(client)


def has_local_port(pid: int, port: int) -> bool:
    rows = [line.split() for line in Path("/proc/self/net/tcp").read_text().splitlines()[1:]]
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    for path in Path(f"/proc/{pid}/fd").iterdir():
        try:
            if os.readlink(path) in sockets:
                return True
        except FileNotFoundError:
            pass
    return False


def main() -> bool:
    flags = ["--engine", "none"] if "--engine-none" in sys.argv else []
    cluster = NetworkCluster(close_interval="100ms", has_network=False, init_flags=flags)
    proxy = ProcessFilterProxy(cluster.get_port("network-proxy"), cluster.get_port("network"))
    cluster.extra_flags["c"] = ["--network", cluster.get_url("network-proxy")]
    cluster.start()
    cluster.require_synced()
    leader = cluster.get_leader()
    name = leader if HAS_TRIGGER else next(name for name in cluster.coordinators if name != leader)
    proxy.blocked_pid = cluster.processes[name].pid
    proxy.reset_connections()
    time.sleep(20)  # The last answer of the endpoint counts for 15 s.
    is_ready = wait_until(lambda: any(cluster.query_store(store, "/readyz")[0] == 200 for store in cluster.stores), 25)
    log("tip", cluster.get_tip(), "leader", cluster.get_leader(), describe_status(cluster.get_status()))
    log("getHealth:", call_rpc(cluster.get_url("s0-query") + "/rpc", "getHealth"))
    return not is_ready


run_script(main)
