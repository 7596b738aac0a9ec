"""A node whose coordinators, stores and workers are separate processes. Only this file knows their command lines."""
import collections
import re
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any, Iterable

from .client import Endpoint, Status, get_json, send_json_request
from .processes import get_default_binary, run_binary, run_checked, spawn_process, stop_process
from .script import BINARY, WORK_DIRECTORY, allocate_port, create_directory, log, require

LONG_NAMES = ("coordinator-{}", "store-{}", "worker-{}")
SHORT_NAMES = ("c{}", "s{}", "w{}")


class Cluster(Endpoint):
    """The first letter of a process name selects its role. Its directory is directory / name, and its log NAME.log beside it.

    extra_flags is keyed by a name, or by the letter of a role. prefixes, environments and data_directories are keyed by a name.
    """

    NAME_FORMATS = LONG_NAMES
    STATUS_TIMEOUT_SECONDS = 15

    def __init__(self, name: str, *init_flags: object, **options: Any) -> None:
        self.prepare(name, **options)
        self.run_init(*init_flags)

    def prepare(self, name: str | None = None, coordinator_count: int = 1, store_count: int = 1, worker_count: int = 2,
                binary: str | None = None, thread_count: int = 4, worker_memory_mb: int | None = None) -> None:
        """Sets the attributes, so that a subclass can start its sources before run_init."""
        self.directory = WORK_DIRECTORY / name if name else create_directory("cluster-")
        self.directory.mkdir(exist_ok=True)
        self.name = self.directory.name
        self.config_path = self.directory / "config/ledgersync.toml"
        self.binary = binary
        self.thread_count = thread_count
        self.worker_memory_mb = worker_memory_mb
        self.coordinators, self.stores, self.workers = (
            [name_format.format(index) for index in range(count)]
            for name_format, count in zip(self.NAME_FORMATS, (coordinator_count, store_count, worker_count)))
        self.processes: dict[str, subprocess.Popen] = {}
        self.ports: dict[str, int] = {}
        self.extra_flags: dict[str, list[object]] = collections.defaultdict(list)
        self.prefixes: dict[str, Iterable[object]] = {}
        self.environments: dict[str, dict[str, str]] = {}
        self.data_directories: dict[str, Path] = {}
        self.url = self.get_url(self.stores[0], "query")

    def run_init(self, *flags: object) -> None:
        addresses = ",".join(map(self.get_address, self.coordinators))
        # Earlier releases get a count, as most of their nodes did.
        has_node_id = "node_id" in run_checked("init", "--help", binary=self.binary)
        store_flags = ["--store-names", ",".join(self.stores)] if has_node_id else ["--stores", len(self.stores)]
        run_checked("init", "--output", self.config_path.parent, "--coordinator-addresses", addresses, *store_flags, *flags,
                    binary=self.binary)

    def upgrade(self, *names: str) -> subprocess.CompletedProcess:
        """Changes a stopped cluster to BINARY, with the command upgrade on the directories of the named members, or of all."""
        self.binary = BINARY
        directories = [self.directory / name for name in names or self.coordinators + self.stores]
        return self.run_admin("upgrade", *(part for path in directories if path.exists() for part in ("--data", path)))

    def get_port(self, name: str, purpose: str = "internal") -> int:
        """Returns the same port for each call. The purposes of a role are internal, admin and query."""
        key = name if purpose == "internal" else f"{name}-{purpose}"
        if key not in self.ports:
            self.ports[key] = allocate_port()
        return self.ports[key]

    def get_address(self, name: str, purpose: str = "internal") -> str:
        return f"127.0.0.1:{self.get_port(name, purpose)}"

    def get_url(self, name: str, purpose: str = "internal") -> str:
        return "http://" + self.get_address(name, purpose)

    def get_arguments(self, name: str) -> list[object]:
        """Returns the command line of a role, without the binary."""
        shared = ["--config", self.config_path, "--data", self.data_directories.get(name, self.directory / name),
                  "--admin-listen", self.get_address(name, "admin")]
        if name[0] == "c":
            arguments = ["coordinator", *shared, "--index", re.search(r"\d+", name)[0]]
        elif name[0] == "s":
            arguments = ["store", *shared, "--name", name, "--internal-listen", self.get_address(name),
                         "--advertise", self.get_address(name), "--listen", self.get_address(name, "query")]
        else:
            arguments = ["worker", *shared, "--name", name]
            arguments += ["--worker-memory-mb", self.worker_memory_mb] if self.worker_memory_mb else []
        return [*arguments, *self.extra_flags[name[0]], *self.extra_flags[name]]

    def list_nodes(self) -> list[str]:
        return self.coordinators + self.stores + self.workers

    def is_running(self, name: str) -> bool:
        return name in self.processes and self.processes[name].poll() is None

    def spawn(self, name: str, arguments: Iterable[object], prefix: Iterable[object] = (),
              environment: dict[str, str] | None = None) -> None:
        """Starts any command of ledgersync as the process name."""
        command = [*prefix, *self.prefixes.get(name, ()), self.binary or get_default_binary(), *arguments]
        environment = {"GOMAXPROCS": str(self.thread_count), **self.environments.get(name, {}), **(environment or {})}
        self.processes[name] = spawn_process(command, self.directory / f"{name}.log", environment)

    def start(self, *names: str, flags: Iterable[object] = (), **options: Any) -> "Cluster":
        """Starts the named roles, or all, unless they run. The options are those of spawn."""
        for name in names or self.list_nodes():
            if not self.is_running(name):
                self.spawn(name, [*self.get_arguments(name), *flags], **options)
        return self

    def list_started(self) -> list[str]:
        """Returns the names of all processes except the sources."""
        return [name for name in self.processes if name not in ("mirror", "network")]

    def send_signal(self, signal_number: int, *names: str) -> None:
        for name in filter(self.is_running, names):
            self.processes[name].send_signal(signal_number)

    def kill(self, *names: str) -> None:
        """Sends SIGKILL to the named processes, or to all of list_started, at once."""
        running = list(filter(self.is_running, names or self.list_started()))
        self.send_signal(signal.SIGKILL, *running)
        for name in running:
            self.processes[name].wait()

    def stop(self, *names: str) -> None:
        """Sends SIGTERM to the named processes, or to all of list_started, one after another."""
        for name in filter(self.is_running, names or self.list_started()):
            stop_process(self.processes[name])

    def wipe_disks(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.directory / name, ignore_errors=True)

    def save_disks(self, *names: str) -> None:
        """Copies the directories of stopped or paused processes."""
        for name in names:
            shutil.rmtree(self.directory / f"{name}.old", ignore_errors=True)
            shutil.copytree(self.directory / name, self.directory / f"{name}.old")

    def restore_disks(self, *names: str) -> None:
        self.wipe_disks(*names)
        for name in names:
            shutil.copytree(self.directory / f"{name}.old", self.directory / name)

    def list_segments(self, name: str) -> dict[int, Path]:
        """Maps the first ledger of each segment file of a store to its path."""
        return {int(path.name[:10]): path for path in sorted((self.directory / name / "segments").glob("*.segment"))}

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def run_admin(self, *arguments: object, timeout_seconds: float = 60) -> subprocess.CompletedProcess:
        """Runs an operator's command with the cluster's configuration, and logs its result."""
        result = run_binary(*arguments, "--config", self.config_path, timeout_seconds=timeout_seconds, binary=self.binary)
        log(*arguments, "-> exit", result.returncode, (result.stdout + result.stderr).strip()[-260:])
        return result

    def add_store(self, name: str) -> None:
        """Makes name a member, adds it to store_names in each copy of the configuration as the command advises, and starts it."""
        require(self.run_admin("store", "add", name).returncode == 0, f"{name} is added")
        self.start_configured_store(name)

    def start_configured_store(self, name: str) -> None:
        """Adds name to store_names in each copy of the configuration, and starts it."""
        self.stores.append(name)
        for path in self.config_path.parent.glob("*.toml"):
            path.write_text(re.sub(rf"""(?m)^(store_names = (?!.*["']{name}["']).*)]""", rf'\1, "{name}"]', path.read_text()))
        self.start(name)

    def remove_lost_member(self, name: str, *flags: str) -> bool:
        """Returns whether `member remove --lost` was accepted. Its exit code is 4 while the node waits for another member."""
        member = self.get_address(name) if name[0] == "c" else name
        return self.run_admin("member", "remove", "--lost", member, *flags).returncode in (0, 4)

    def query_store(self, name: str, path: str, body: Any = None, timeout_seconds: float = 6) -> tuple[int, Any]:
        return send_json_request(self.get_url(name, "query") + path, body, timeout_seconds)

    def list_status_stores(self) -> list[str]:
        """Returns the stores that get_status asks by default."""
        return self.stores[:1]

    def get_status(self, *names: str) -> Status:
        """Returns the first status that one of the named stores reports, or {}."""
        for name in names or self.list_status_stores():
            if status := get_json(self.get_url(name, "query") + "/v1/status", timeout_seconds=self.STATUS_TIMEOUT_SECONDS):
                return status
        return {}

    def get_leader(self) -> str:
        """Returns the process name of the leading coordinator."""
        return self.NAME_FORMATS[0].format(require(self.wait_for_status(lambda status: True, 30), "a leader reports")["leader"][-1])
