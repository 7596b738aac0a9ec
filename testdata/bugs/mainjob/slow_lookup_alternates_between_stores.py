"""A lookup whose reply takes a few seconds from every store never ends, since each move of its bucket cancels it.

Promise: the brief: slow links neither stall nor poison the sync. docs/snapshots.md: a late store is replaced.
Trigger: the stores' replies to the workers carry 50 kB/s on each worker's link. All other traffic is unlimited. Requires root and nftables.
Expected: the node syncs within 240 s, without a fallback to a whole snapshot.
Actual: the bucket moves between two stores every 1.5 s, no worker advances, and status has no error.
"""
from mainjob_common import *

BYTES_PER_SECOND = 50e3
TIMEOUT_SECONDS = 240
FIRST_GROUP_ID = 2001


class Downlink:
    """The bandwidth that all connections of one worker share."""

    def __init__(self) -> None:
        self.lock, self.free_time = threading.Lock(), 0.0

    def wait_for_transfer(self, byte_count: int) -> None:
        with self.lock:
            end_time = self.free_time = max(self.free_time, time.monotonic()) + byte_count / BYTES_PER_SECOND
        time.sleep(max(0, end_time - time.monotonic()))


class DownlinkProxy(TcpProxy):
    """Limits the replies to each source address in downlinks."""

    def __init__(self, port: int, target_port: int, downlinks: dict[str, Downlink]) -> None:
        self.downlinks = downlinks
        super().__init__(port, target_port)

    def copy_bytes(self, source: socket.socket, destination: socket.socket, generation: int) -> None:
        with contextlib.suppress(OSError):
            downlink = self.downlinks.get(destination.getpeername()[0])
            while block := source.recv(4096 if downlink else 1 << 18):
                if downlink:
                    downlink.wait_for_transfer(len(block))
                destination.sendall(block)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def assign_source_addresses(cluster: Cluster) -> list[str]:
    """Gives the connections of each worker their own loopback address, and returns those."""
    rules = ["add table ip workers", "add chain ip workers source { type nat hook postrouting priority 100; }"]
    addresses = [f"127.0.1.{index + 1}" for index in range(len(cluster.workers))]
    for group_id, (name, address) in enumerate(zip(cluster.workers, addresses), FIRST_GROUP_ID):
        cluster.prefixes[name] = ["setpriv", "--regid", group_id, "--clear-groups"]
        rules.append(f"add rule ip workers source meta skgid {group_id} snat to {address}")
    subprocess.run(["nft", "--file", "-"], input="\n".join(rules), text=True, check=True)
    cleanup.callback(subprocess.run, ["nft", "delete table ip workers"])
    return addresses


def check() -> list[str]:
    chain = get_chain("con", CONTRACT_CHAIN)
    cluster = ZonedCluster("cluster", chain, [start_sim_mirror(chain, latency_ms=5)])
    downlinks = {address: Downlink() for address in assign_source_addresses(cluster) if HAS_TRIGGER}
    for name in cluster.stores:
        cluster.extra_flags[name] += ["--advertise", cluster.get_address(name, "proxy")]
        DownlinkProxy(cluster.get_port(name, "proxy"), cluster.get_port(name), downlinks)
    cluster.start_members()
    seconds = cluster.measure_sync(TIMEOUT_SECONDS)
    log(f"seconds to synced: {seconds}")
    violations = [] if seconds else [f"not synced after {TIMEOUT_SECONDS} s: {describe_status(cluster.get_status())}"]
    fallback_count = cluster.sum_metric(r"\S*fallbacks\S*", *cluster.workers)
    return violations + ([f"expected 0 fallbacks to a whole snapshot, actual {fallback_count:.0f}"] if fallback_count else [])


run_script(check)
