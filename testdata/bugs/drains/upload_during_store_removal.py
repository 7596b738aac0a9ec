#!/usr/bin/env python3
"""B1, W2: an upload that reaches a draining store during its removal is stitched, and leaves the node with that store.

Two stores, replicas=1. The link to s1 delays uploads, and each fsync of s0 takes FSYNC_DELAY_MS. s1 is drained, and the
delayed uploads arrive while s0 persists the removal. --no-trigger delivers them before the drain. Needs strace.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

FSYNC_DELAY_MS = 500


class UploadProxy(TcpProxy):
    """Starts to block at the first large write of a client, which is a segment upload."""

    has_seen_upload = False

    def copy_bytes(self, source: socket.socket, destination: socket.socket, generation: int) -> None:
        try:
            while not self.has_seen_upload and (data := source.recv(1 << 16, socket.MSG_PEEK)):
                if len(data) > 8000 and not self.has_seen_upload:
                    self.is_blocked = self.has_seen_upload = True
                elif not self.has_seen_upload:
                    destination.sendall(source.recv(len(data)))
        except OSError:
            pass
        super().copy_bytes(source, destination, generation)


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=2, worker_count=1, init_flags=("--replicas", 1))
    proxy = UploadProxy(cluster.get_port("s1-proxy"), cluster.get_port("s1"))
    cluster.extra_flags["s1"] = ["--advertise", cluster.get_address("s1-proxy")]
    cluster.start("c0", "s0", "s1")
    require(cluster.wait_for_status(lambda status: len(status["stores"]) == 2, 30), "both stores join")
    time.sleep(1)
    cluster.start("w0")
    require(wait_until(lambda: proxy.has_seen_upload, 30, 0.01), "the worker uploads to s1")
    time.sleep(0.7)
    if not HAS_TRIGGER:
        proxy.is_blocked = False
        cluster.require_synced()
    cluster.processes["tracer"] = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e",
                                                    f"inject=fsync,fdatasync:delay_enter={FSYNC_DELAY_MS}ms", "-p", str(cluster.processes["s0"].pid)])
    time.sleep(0.2)
    drain = ThreadPoolExecutor().submit(cluster.run_admin, "store", "drain", "s1")
    time.sleep(0.6)
    cluster.kill("mirror")  # Otherwise a replay soon hides the loss.
    proxy.is_blocked = False
    require(drain.result().returncode == 0, "the drain is accepted")
    require(cluster.wait_for_status(lambda status: len(status["stores"]) == 1, 40, "s0"), "status no longer lists s1")
    cluster.kill("tracer", "s1")
    time.sleep(5)
    status = require(cluster.wait_for_status(lambda status: True, 10, "s0"), "s0 reports a status")
    codes = {ledger: cluster.query_store("s0", f"/v1/ledgers/{ledger}")[0] for ledger in range(255, status["watermark"] + 1, 256)}
    log(describe_status(status), codes)
    return bool(status["unavailable_ranges"]) or any(code != 200 for code in codes.values())


run_script(main)
