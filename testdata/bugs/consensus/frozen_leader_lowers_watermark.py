#!/usr/bin/env python3
"""Promise 4: a frozen leader continues its term with a follower that has resumed an old disk, and reports a lower watermark.

Three hosts each run one coordinator and one store, with --store-names.
1. The leader's host is frozen like a paused VM: SIGSTOP, and its packets are dropped. The second host's disks are copied.
2. The other two hosts elect a leader and report a higher watermark.
3. The third host goes down and keeps its disks. The second host restarts from the copy.
4. The frozen host continues.
Expected: status is 503 until the third host returns, since it has the only copy of the watermark.
With --no-trigger, the frozen host's processes are killed and restarted in step 4.

It needs root, unshare, nsenter, ip and nft, and the network namespace that ../run gives it.
"""
import os
import shutil
import signal
import subprocess
import time
from typing import Any, Callable

from harness import *

BRIDGE_ADDRESS = "10.29.1.1"
HOST_INDEXES = (0, 1, 2)
QUERY_PORT, NETWORK_PORT, COORDINATOR_PORT, STORE_PORT = 29000, 29110, 29700, 29702
DROP_RULES = """table ip frozen {
 chain input { type filter hook input priority 0; iifname "eth0" drop; }
 chain output { type filter hook output priority 0; oifname "eth0" drop; }
}"""


def get_address(host_index: int) -> str:
    return f"10.29.1.{10 + host_index}"


def query_host(host_index: int, path: str) -> tuple[int, Any]:
    return send_json_request(f"http://{get_address(host_index)}:{QUERY_PORT}{path}", timeout_seconds=4)


def wait_for_status(host_index: int, predicate: Callable[[Status], Any], timeout_seconds: float) -> Status:
    def get_matching_status() -> Any:
        status_code, status = query_host(host_index, "/v1/status")
        return status_code == 200 and predicate(status) and status

    return require_within(get_matching_status, f"host {host_index} gives a matching status", timeout_seconds)


def is_healthy(status: Status) -> bool:
    members = status["stores"] + status["coordinators"]
    return status["state"] == "synced" and len(members) == 6 and all(member["connected"] for member in members)


class Hosts:
    def __init__(self) -> None:
        self.directory, self.namespace_pids, self.host_processes = WORK_DIRECTORY, [], {}
        self.config_flags = ["--config", self.directory / "config/ledgersync.toml"]

    def start_process(self, *arguments: object) -> subprocess.Popen:
        return spawn_process(arguments, self.directory / "processes.log")

    def create_namespaces(self) -> None:
        require(not subprocess.check_output("ip address show scope global".split()), "the script has its own network namespace")
        subprocess.run(f"ip link add br0 type bridge && ip addr add {BRIDGE_ADDRESS}/24 dev br0 && ip link set br0 up", shell=True, check=True)
        for host_index in HOST_INDEXES:
            pid = self.start_process("unshare", "-n", "sleep", 300).pid
            while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.01)
            self.namespace_pids.append(pid)
            subprocess.run(f"ip link add veth{host_index} type veth peer name eth0 netns {pid} && ip link set veth{host_index} master br0 up", shell=True, check=True)
            self.run_on_host(host_index, "sh", "-c", f"ip link set lo up && ip addr add {get_address(host_index)}/24 dev eth0 && ip link set eth0 up")

    def run_on_host(self, host_index: int, *arguments: str, input_text: str | None = None) -> None:
        subprocess.run(["nsenter", "-t", str(self.namespace_pids[host_index]), "-n", *arguments], input=input_text, text=True, check=True)

    def start_sources(self) -> None:
        chain_directory = write_chain({"seed": 1, "ledgers": 319, "accounts": 100})
        self.start_process(BINARY, "sim", "network", "--data", chain_directory, "--close-interval", "200ms", "--listen", f"{BRIDGE_ADDRESS}:{NETWORK_PORT}")
        url = f"http://{BRIDGE_ADDRESS}:{NETWORK_PORT}"
        addresses = ",".join(f"{get_address(host_index)}:{COORDINATOR_PORT}" for host_index in HOST_INDEXES)
        subprocess.run([BINARY, "init", "--output", self.directory / "config", "--coordinator-addresses", addresses, "--store-names", "s0,s1,s2",
                        "--mirror", url + "/archive", "--network", url], check=True, capture_output=True)

    def start_workers(self) -> None:
        for worker_index in range(2):
            self.start_process(BINARY, "worker", *self.config_flags, "--data", self.directory / f"worker{worker_index}", "--admin-listen", f"127.0.0.1:{29712 + worker_index}")

    def start_host(self, host_index: int) -> None:
        prefix, disk = ["nsenter", "-t", self.namespace_pids[host_index], "-n", BINARY], self.directory / f"host{host_index}"
        self.host_processes[host_index] = [
            self.start_process(*prefix, "coordinator", *self.config_flags, "--data", disk / "coordinator", "--admin-listen", "127.0.0.1:29710"),
            self.start_process(*prefix, "store", *self.config_flags, "--data", disk / "store", "--name", f"s{host_index}", "--listen", f":{QUERY_PORT}",
                               "--internal-listen", f":{STORE_PORT}", "--admin-listen", "127.0.0.1:29711"),
        ]

    def signal_hosts(self, signal_number: int, *host_indexes: int) -> None:
        for host_index in host_indexes:
            for process in self.host_processes[host_index]:
                process.send_signal(signal_number)
                if signal_number == signal.SIGKILL:
                    process.wait()


def check_watermark() -> tuple[bool, str]:
    cluster = Hosts()
    cluster.create_namespaces()
    cluster.start_sources()
    for host_index in HOST_INDEXES:
        cluster.start_host(host_index)
    cluster.start_workers()
    wait_for_status(0, is_healthy, 60)
    time.sleep(4)  # Every member has joined by then.
    initial = wait_for_status(0, is_healthy, 20)
    frozen = [coordinator["name"] for coordinator in initial["coordinators"]].index(initial["leader"])
    restored, absent = [host_index for host_index in HOST_INDEXES if host_index != frozen]
    restored_disk, snapshot = cluster.directory / f"host{restored}", cluster.directory / "snapshot"

    cluster.signal_hosts(signal.SIGSTOP, frozen)
    time.sleep(0.05)
    cluster.signal_hosts(signal.SIGSTOP, restored, absent)  # This makes the copy atomic.
    cluster.run_on_host(frozen, "nft", "-f", "-", input_text=DROP_RULES)
    subprocess.run(["cp", "-a", restored_disk, snapshot], check=True)
    cluster.signal_hosts(signal.SIGCONT, restored, absent)
    reported = wait_for_status(absent, lambda status: status["watermark"] >= initial["watermark"] + 20, 60)
    print(f"host {frozen} leads in epoch {initial['epoch']} and is frozen; {reported['leader']} then reports watermark {reported['watermark']} in epoch {reported['epoch']}")

    cluster.signal_hosts(signal.SIGKILL, restored, absent)
    shutil.rmtree(restored_disk)
    snapshot.rename(restored_disk)
    cluster.start_host(restored)
    time.sleep(3)
    if not HAS_TRIGGER:
        cluster.signal_hosts(signal.SIGKILL, frozen)
        cluster.start_host(frozen)
    cluster.run_on_host(frozen, "nft", "flush", "ruleset")
    cluster.signal_hosts(signal.SIGCONT, frozen)

    reply_count, deadline = 0, time.monotonic() + 10
    while time.monotonic() < deadline:
        status_code, status = query_host(restored, "/v1/status")
        reply_count += 1
        if status_code == 200 and status["watermark"] < reported["watermark"]:
            ledger_code, _ = query_host(restored, f"/v1/ledgers/{reported['watermark']}")
            return False, (f"the watermark fell from {reported['watermark']} to {status['watermark']}, reported by {status['leader']} in epoch {status['epoch']} "
                          f"with state {status['state']}; GET /v1/ledgers/{reported['watermark']} gives {ledger_code}")
        time.sleep(0.02)
    cluster.start_host(absent)
    resumed = wait_for_status(restored, lambda status: True, 60)
    return resumed["watermark"] >= reported["watermark"], (
        f"none of {reply_count} replies is below watermark {reported['watermark']}, and the last has status code {status_code}: "
        f"{describe_status(status)[:90]}. With the third host the watermark is {resumed['watermark']}")


run_case(check_watermark)
