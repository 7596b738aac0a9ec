#!/usr/bin/env python3
"""Known bug m-z 14: over a slow link, concurrent segment copies all time out, so replicas are not restored.

Two stores, two replicas. s1 is replaced by an empty one. A proxy limits the output of s0's internal port, shared fairly by its connections.
Trigger: 50 KB/s, at which the 2.4 MB need 50 s. Control: 200 KB/s.
"""
import threading
from harness import *

BYTES_PER_SECOND = 50_000 if HAS_TRIGGER else 200_000


class Proxy:
    def __init__(self, port, target_port):
        self.is_limited, self.sent_bytes, self.free_time, self.mutex = False, 0, 0.0, threading.Lock()
        listener = cleanup.enter_context(socket.create_server(("127.0.0.1", port)))
        threading.Thread(target=self.accept_connections, args=(listener, target_port), daemon=True).start()

    def accept_connections(self, listener, target_port):
        while listener.fileno() >= 0:
            with contextlib.suppress(OSError):
                client = listener.accept()[0]
                server = socket.create_connection(("127.0.0.1", target_port))
                threading.Thread(target=self.forward_bytes, args=(client, server, False), daemon=True).start()
                threading.Thread(target=self.forward_bytes, args=(server, client, True), daemon=True).start()

    def forward_bytes(self, source, destination, is_output):
        with contextlib.suppress(OSError):
            while packet := source.recv(1460 if is_output and self.is_limited else 65536):
                if is_output and self.is_limited:
                    with self.mutex:
                        self.free_time = send_time = max(self.free_time, time.monotonic()) + len(packet) / BYTES_PER_SECOND
                        self.sent_bytes += len(packet)
                    time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(packet)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def check():
    node = StorageCluster(write_chain({**MEDIUM_CHAIN, "ledgers": 2047}), store_count=2, init_flags=["--segment-ledgers", 64])
    proxy = Proxy(node.get_port("proxy", "query"), node.get_port("s0", "internal"))
    node.start("c0", "s1", "w0")
    node.start("s0", flags=["--advertise", node.get_address("proxy", "query")])
    total_bytes = node.require_synced()["stores"][0]["stored_bytes"]
    node.kill("mirror", "s1")
    shutil.rmtree(node.directory / "s1")
    proxy.is_limited = True
    node.start("s1")
    is_refilled = wait_until(lambda: len(node.list_segments("s1")) == 32, 150)
    log(f"{len(node.list_segments('s1'))} of 32 segments copied; {proxy.sent_bytes} bytes sent for {total_bytes} stored;", describe_status(node.get_status("s0")))
    return not is_refilled


run_script(check)
