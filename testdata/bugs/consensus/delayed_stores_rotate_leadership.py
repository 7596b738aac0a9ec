#!/usr/bin/env python3
"""W5: while everything that the stores send to any coordinator is delayed by 1 s, each new leader hands over to the next.

The leader is killed and restarted once the delay has begun. The bug shows with four handovers in 25 s. --no-trigger has no delay.
"""
import contextlib

from harness import *

FAILOVER_COUNT = 3  # About one in six starts no rotation.


class DelayingProxy(TcpProxy):
    """Delays each read from a client by delay_seconds."""

    delay_seconds = 0.0

    def copy_bytes(self, source, destination, generation):
        is_from_client = source.getsockname() == self.listener.getsockname()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(DelayingProxy.delay_seconds if is_from_client else 0)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def main() -> bool:
    def count_terms() -> int:
        return sum(cluster.read_log(name).count("msg=leading") for name in cluster.coordinators)

    cluster = NetworkCluster(worker_count=1, close_interval="200ms")
    for name in cluster.coordinators:
        DelayingProxy(cluster.get_port(name + "-delayed"), cluster.get_port(name))
    for name in cluster.stores:
        cluster.extra_flags[name] = ["--coordinator-addresses", ",".join(cluster.get_address(other + "-delayed") for other in cluster.coordinators)]
    cluster.start()
    for _ in range(FAILOVER_COUNT):
        DelayingProxy.delay_seconds = 0.0
        cluster.require_synced()
        leader, earlier_count = cluster.get_leader(), count_terms()
        require(earlier_count, "the logs name each term")
        DelayingProxy.delay_seconds = 1.0 if HAS_TRIGGER else 0.0
        cluster.kill(leader)
        cluster.start(leader)
        is_rotating = wait_until(lambda: count_terms() >= earlier_count + 5, 25)
        log(f"{count_terms() - earlier_count} terms")
        if is_rotating:
            return True
    return False


run_script(main)
