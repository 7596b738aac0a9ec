"""A node that `ledgersync sync` runs."""
from pathlib import Path
from typing import Any, Callable, Iterable

from .client import Endpoint, Status, describe_status, get_local_url, require_json
from .processes import ALL_CORES, kill_process, list_children, start_process, stop_process
from .script import WORK_DIRECTORY, allocate_port, create_directory, log, require, require_within, wait_until


class Node(Endpoint):
    def __init__(self, name: str, *flags: object, binary: str | None = None, directory: Path | None = None, worker_count: int = 2,
                 environment: dict[str, str] | None = None) -> None:
        self.environment = environment
        self.name = name
        self.directory = directory or WORK_DIRECTORY / name
        self.worker_count = worker_count
        self.port = allocate_port()
        self.address = f"127.0.0.1:{self.port}"
        self.url = get_local_url(self.port)
        self.start(*flags, binary=binary)

    def start(self, *flags: object, binary: str | None = None) -> None:
        self.flags = flags
        self.process = start_process(self.name, "sync", "--data", self.directory, "--listen", self.address, "--workers", self.worker_count,
                                     *flags, binary=binary, environment=self.environment)

    def start_again(self) -> None:
        """Starts the ended node with its last flags."""
        self.start(*self.flags)

    def stop(self) -> None:
        stop_process(self.process)

    def kill(self) -> None:
        kill_process(self.process)

    def list_child_pids(self, role: str | None = None) -> list[int]:
        return [pid for pid, arguments in list_children(self.process).items() if len(arguments) > 1 and role in (None, arguments[1])]

    def read_log(self) -> str:
        return self.process.log_path.read_text(errors="replace")

    def read_all_logs(self) -> str:
        """Returns the output of sync and the logs of its children."""
        paths = [path for path in sorted(self.directory.rglob("*.log")) if "etcd" not in path.parts]
        return self.read_log() + "".join(path.read_text(errors="replace") for path in paths)

    def wait_while_running(self, predicate: Callable[[Status], Any] = lambda status: status["state"] == "synced",
                           timeout_seconds: float = 60) -> Status | None:
        """Is wait_for_status, but also returns None once the process has ended."""
        result = wait_until(lambda: self.process.poll() is not None or (status := self.get_status()) and predicate(status) and status,
                            timeout_seconds, 0.1)
        return None if result is True else result

    def get_final_status(self) -> Status | None:
        """Returns the status if it is synced or halted."""
        require(self.process.poll() is None, f"sync exited with {self.process.returncode}: {self.read_log()[-400:]}")
        status = self.get_status()
        return status if status.get("state") in ("synced", "halted") else None


def start_node(*flags: object, **options: Any) -> Node:
    """Starts a node with a unique name, which may use every core."""
    return Node(create_directory("node-").name + "-data", *flags, environment=ALL_CORES, **options)


def start_synced_node(*flags: object) -> Node:
    node = start_node(*flags)
    node.require_synced(90)
    return node


def start_final_node(*flags: object, **options: Any) -> Node:
    """Starts a node, and sets its attribute status to the first one that is synced or halted."""
    node = start_node(*flags, **options)
    node.status = require_within(node.get_final_status, "the node is synced or halted", 90)
    return node


def list_transactions(port: int, ledgers: Iterable[int], query: str = "") -> list[dict[str, Any]]:
    replies = [require_json(get_local_url(port, f"/v1/ledgers/{ledger}/transactions{query}")) for ledger in ledgers]
    return [transaction for reply in replies for transaction in reply["transactions"]]


def list_created_accounts(port: int, ledgers: Iterable[int]) -> list[str]:
    transactions = [transaction for transaction in list_transactions(port, ledgers) if transaction["successful"]]
    operations = [operation for transaction in transactions for operation in transaction["operations"]]
    return [operation["account"] for operation in operations if operation["type"] == "create_account"]


def find_busiest_account(port: int, ledgers: Iterable[int]) -> str:
    """Returns the most frequent source account in ledgers."""
    sources = [transaction["source_account"] for transaction in list_transactions(port, ledgers, "?limit=200")]
    return max(sorted(set(sources)), key=sources.count)
