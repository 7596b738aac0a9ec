"""Faults of disks and links, and checks of the watermark."""
import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Iterable

from .client import Status, describe_status
from .cluster import Cluster
from .presets import NetworkCluster
from .processes import spawn_process
from .script import cleanup, log, require, wait_until


def flip_bit(path: Path, offset: int | None = None) -> None:
    """The default offset is the middle of the file."""
    offset = path.stat().st_size // 2 if offset is None else offset
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def mount_tmpfs(path: Path, size: str) -> None:
    """Mounts a tmpfs at path until the script ends. Requires root."""
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "storage-test", str(path)], check=True)
    cleanup.callback(subprocess.run, ["umount", "-l", str(path)], stderr=subprocess.DEVNULL)


def inject_read_fault(process_id: int, is_blocking: bool) -> subprocess.Popen:
    fault = "delay_enter=900s" if is_blocking else "error=EIO"
    tracer = spawn_process(
        ["strace", "-f", "-qq", "-o", os.devnull, "-p", process_id, "-e", "trace=pread64", "-e", f"inject=pread64:{fault}"])

    def is_attached() -> bool:
        return all("TracerPid:\t0\n" not in path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/status"))

    require(wait_until(is_attached, 10), "strace attaches")
    return tracer


class TcpProxy:
    """Forwards a local port to target_port. While is_blocked is true, it forwards nothing, as a firewall that drops packets."""

    def __init__(self, port: int, target_port: int) -> None:
        self.target_port = target_port
        self.is_blocked = False
        self.generation = 0
        self.listener = socket.create_server(("127.0.0.1", port), backlog=512)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            threading.Thread(target=self.serve_connection, args=(client,), daemon=True).start()

    def reset_connections(self) -> None:
        """Discards the bytes that the existing connections have not forwarded, and ends the block."""
        self.generation += 1
        self.is_blocked = False

    def wait_while_blocked(self) -> None:
        while self.is_blocked:
            time.sleep(0.02)

    def serve_connection(self, client: socket.socket) -> None:
        generation = self.generation
        self.wait_while_blocked()
        try:
            server = socket.create_connection(("127.0.0.1", self.target_port))
        except OSError:
            client.close()
            return
        for connection in (client, server):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        reverse = threading.Thread(target=self.copy_bytes, args=(server, client, generation), daemon=True)
        reverse.start()
        self.copy_bytes(client, server, generation)
        reverse.join()
        client.close()
        server.close()

    def copy_bytes(self, source: socket.socket, destination: socket.socket, generation: int) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.wait_while_blocked()
                if generation != self.generation:
                    break
                destination.sendall(data)
        self.wait_while_blocked()
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def add_coordinator_proxies(cluster: Cluster) -> dict[str, TcpProxy]:
    """Puts a TcpProxy at the configured address of each coordinator, and returns them by name."""
    proxies = {}
    for name in cluster.coordinators:
        proxies[name] = TcpProxy(cluster.get_port(name), cluster.get_port(name, "listen"))
        cluster.extra_flags[name] = ["--internal-listen", cluster.get_address(name, "listen")]
    return proxies


def check_watermark_fall(cluster: Cluster, previous_watermark: int, store_name: str, timeout_seconds: float = 25) -> bool:
    """Polls store_name, and returns True if the first reported watermark is below previous_watermark."""
    status = cluster.wait_for_status(lambda status: True, timeout_seconds, store_name)
    if not status:
        log(f"no watermark within {timeout_seconds} s:", cluster.query_store(store_name, "/v1/status"))
        return False
    status_code, _ = cluster.query_store(store_name, f"/v1/ledgers/{previous_watermark}")
    log(f"watermark: earlier {previous_watermark}, now {status['watermark']} in state {status['state']};",
        f"GET /v1/ledgers/{previous_watermark} gives {status_code}")
    return status["watermark"] < previous_watermark


def advance_watermark(cluster: Cluster, ledger_count: int, *names: str) -> int:
    """Waits until the watermark has grown by ledger_count, and returns it."""
    start = require(cluster.wait_for_status(lambda status: True, 40, *names), "the node reports a watermark")["watermark"]
    status = cluster.wait_for_status(lambda status: status["watermark"] >= start + ledger_count, 60, *names)
    return require(status, "the watermark advances")["watermark"]


def find_lowest_watermark(cluster: Cluster, names: Iterable[str], seconds: float) -> int:
    """Polls the named stores concurrently, and returns the lowest watermark of their replies."""
    watermarks, deadline = [], time.monotonic() + seconds

    def poll_store(name: str) -> None:
        while time.monotonic() < deadline:
            if status := cluster.get_status(name):
                watermarks.append(status["watermark"])
            time.sleep(0.01)

    threads = [threading.Thread(target=poll_store, args=(name,)) for name in names for _ in range(2)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return min(require(watermarks, "a store reports a watermark"))


def continue_without(cluster: Cluster, absent_names: list[str], store_name: str, watermark: int) -> int:
    """Tries every command that an operator has, except --unsafe, to make the side of store_name continue without absent_names.

    Returns the watermark after 20 more ledgers if that side reports one, and else the given watermark.
    """
    replicas_setting = f"replicas={min(2, len(set(cluster.stores) - set(absent_names)))}"
    for name in absent_names:
        if not cluster.wait_for_status(lambda status: True, 12, store_name):
            cluster.remove_lost_member(name)
        elif name[0] == "s":
            cluster.run_admin("settings", "set", replicas_setting)
            cluster.run_admin("store", "drain", "--discard-last-copies", name)
    if not cluster.wait_for_status(lambda status: True, 12, store_name):
        reply = cluster.query_store(store_name, "/v1/status")
        log("the side does not continue:", reply)
        require(reply[0] == 503, f"{store_name} refuses with status code 503")
        return watermark
    cluster.run_admin("settings", "set", replicas_setting)
    return advance_watermark(cluster, 20, store_name)


def force_continuation(cluster: Cluster, absent_names: list[str], store_name: str) -> int:
    """Makes the side of store_name continue without absent_names by --unsafe. Returns its watermark after 20 more ledgers."""
    replicas_setting = f"replicas={min(2, len(set(cluster.stores) - set(absent_names)))}"
    member_names = [f"coordinator-{name[1:]}" if name[0] == "c" else name for name in absent_names]

    def try_commands() -> bool:
        cause = str(cluster.query_store(store_name, "/v1/status"))
        if awaited_names := [name for name in member_names if name in cause and "member remove" in cause]:
            cluster.run_admin("member", "remove", "--lost", "--unsafe", *awaited_names)
        return cluster.run_admin("settings", "set", replicas_setting).returncode == 0

    require(wait_until(try_commands, 90, 1), "the side accepts commands after --unsafe")
    return advance_watermark(cluster, 20, store_name)


def check_recovery(cluster: Cluster, previous_watermark: int, store_name: str) -> bool:
    """Resumes and starts every member. Returns True unless store_name then reports at least previous_watermark."""
    cluster.send_signal(signal.SIGCONT, *cluster.list_nodes())
    cluster.start()
    status = cluster.wait_for_status(lambda status: True, 30, store_name)
    log("with every member:", describe_status(status or cluster.query_store(store_name, "/v1/status")))
    return not status or status["watermark"] < previous_watermark


def restart_halted_cluster(omits_store: bool) -> tuple[NetworkCluster, Status]:
    """Halts a new cluster, kills it and starts it again, without s2 if omits_store. Returns it and its status before the kill."""
    cluster = NetworkCluster()
    (cluster.chain / "archive/transactions/00/00/04/transactions-0000047f.xdr.gz").unlink()
    cluster.start()
    status = require(cluster.wait_for_status(lambda status: status["state"] == "halted", 60), "the sync halts")
    log("halted at", status["watermark"])
    cluster.kill()
    cluster.start(*[name for name in cluster.list_nodes() if name != "s2" or not omits_store])
    return cluster, status
