"""Clusters that bring their own sources, each with the defaults of one subject."""
import base64
import json
import ssl
import subprocess
from pathlib import Path
from typing import Any, Callable, Iterable

from .archive import PUBLIC_CHAIN, get_checkpoint_path, read_header, write_chain
from .client import Status, get_tip, is_synced_with_replicas, send_request
from .cluster import SHORT_NAMES, Cluster
from .processes import run_binary
from .script import create_directory, require, require_within
from .servers import Mirror, MirrorHandler


def start_source(cluster: Cluster, name: str, chain: Path, *flags: object) -> None:
    """Starts `sim mirror` or `sim network` as the process name."""
    cluster.spawn(name, ["sim", name, "--data", chain, "--listen", cluster.get_address(name), *flags])
    require_within(lambda: send_request(cluster.get_url(name) + "/")[0], f"the {name} listens")


class NetworkCluster(Cluster):
    """Syncs PUBLIC_CHAIN from a simulated mirror. With close_interval, a simulated network extends the chain."""

    NAME_FORMATS = SHORT_NAMES
    STATUS_TIMEOUT_SECONDS = 6
    SYNC_TIMEOUT_SECONDS = 60

    def __init__(self, coordinator_count: int = 3, store_count: int = 3, worker_count: int = 2, close_interval: str | None = None,
                 init_flags: Iterable[object] = (), has_network: bool = True) -> None:
        self.prepare(None, coordinator_count, store_count, worker_count, thread_count=2, worker_memory_mb=512)
        self.chain = write_chain(PUBLIC_CHAIN, self.directory / "chain")
        (self.directory / "live").mkdir()
        start_source(self, "mirror", self.chain, "--overlay", self.directory / "live")
        flags = ["--mirror", self.get_url("mirror"), "--trusted-hashes", self.chain / "trusted-hashes.json"]
        if close_interval:
            start_source(self, "network", self.chain, "--publish", self.directory / "live", "--close-interval", close_interval)
            flags += ["--network", self.get_url("network")] if has_network else []
        self.run_init(*flags, *init_flags)

    def list_status_stores(self) -> list[str]:
        return list(filter(self.is_running, self.stores))

    def get_tip(self) -> int:
        return get_tip(self.get_url("network") + "/rpc")


class StorageCluster(Cluster):
    """Syncs chain from a simulated mirror. It counts as synced only once every running store is connected."""

    NAME_FORMATS = SHORT_NAMES
    STATUS_TIMEOUT_SECONDS = 4
    SYNC_TIMEOUT_SECONDS = 90

    def __init__(self, chain: Path, store_count: int = 3, replica_count: int = 2, coordinator_count: int = 1, worker_count: int = 1,
                 init_flags: Iterable[object] = (), mirror_flags: Iterable[object] = (), trust_flags: list[object] | None = None) -> None:
        self.prepare(None, coordinator_count, store_count, worker_count, thread_count=2, worker_memory_mb=1024)
        self.chain = chain
        self.mirror_flags = list(mirror_flags)
        self.start_mirror()
        trust_flags = ["--trusted-hashes", chain / "trusted-hashes.json"] if trust_flags is None else trust_flags
        self.run_init("--replicas", replica_count, "--mirror", self.get_url("mirror"), *trust_flags, *init_flags)

    def start_mirror(self) -> None:
        start_source(self, "mirror", self.chain, *self.mirror_flags)

    def list_status_stores(self) -> list[str]:
        return list(filter(self.is_running, self.stores))

    def is_synced(self, status: Status) -> bool:
        for name, process in self.processes.items():
            if (process.poll() or 0) > 0:
                require(False, f"{name} exited: {self.read_log(name)[-400:]}")
        connected = {store["name"] for store in status["stores"] if store["connected"]}
        return is_synced_with_replicas(status) and connected >= set(self.list_status_stores())

    def run_verify(self, name: str) -> subprocess.CompletedProcess:
        return run_binary("verify", "--node", self.get_url(name, "query"), timeout_seconds=150)

    def check_ledger(self, name: str, ledger: int, archive: Path | None = None) -> str | int:
        """Returns "correct", "wrong", or the status code of a failed request."""
        status_code, body = send_request(f"{self.get_url(name, 'query')}/v1/ledgers/{ledger}", timeout_seconds=12)
        if status_code != 200:
            return status_code
        expected = read_header(archive or self.chain / "archive", ledger)
        return "correct" if base64.b64decode(json.loads(body)["header_xdr"]) == expected else "wrong"


def wait_for_answer_or_refusal(cluster: Cluster, name: str) -> None:
    """Waits until the store name answers queries, or has refused its directory with exit code 2."""

    def has_decided() -> bool:
        return cluster.processes[name].poll() == 2 or cluster.query_store(name, "/v1/ledgers/2")[0] in (200, 503)

    require_within(has_decided, f"{name} answers or exits 2")


def sync_fork_node(chain: Path, parameters: dict[str, Any], last_ledger: int) -> StorageCluster:
    """Syncs a node of three stores to last_ledger of a fork of chain, which has the same passphrase, and returns it stopped."""
    directory = create_directory()
    (directory / "fork.json").write_text(json.dumps({"chain": parameters, "mirrors": [{"fork_from": 0.05}]}))
    mirror_flags = ["--scenario", directory / "fork.json", "--fork-data", directory / "forks"]
    probe = StorageCluster(chain, mirror_flags=mirror_flags)
    header_path = get_checkpoint_path("ledger", last_ledger)
    (directory / header_path).parent.mkdir(parents=True)
    (directory / header_path).write_bytes(send_request(f"{probe.get_url('mirror')}/{header_path}")[1])
    probe.kill("mirror")
    fork_hash = read_header(directory, last_ledger)[:32]
    require(fork_hash != read_header(chain / "archive", last_ledger)[:32], f"the fork differs from the chain at ledger {last_ledger}")
    node = StorageCluster(chain, mirror_flags=mirror_flags, trust_flags=["--trusted-hash", f"{last_ledger}:{fork_hash.hex()}"])
    node.start().require_synced()
    node.kill(*node.processes)
    return node


class MirrorCluster(Cluster):
    """Reads mock mirrors, and logs at level debug. The coordinators get the sources as flags. A falling watermark is an error."""

    NAME_FORMATS = SHORT_NAMES
    STATUS_TIMEOUT_SECONDS = 5

    def __init__(self, mirrors: Iterable[Mirror | object], flags: Iterable[object], worker_count: int = 2, store_count: int = 1,
                 coordinator_count: int = 1, worker_flags: Iterable[object] = (), store_flags: Iterable[object] = ()) -> None:
        self.prepare(None, coordinator_count, store_count, worker_count, thread_count=2, worker_memory_mb=512)
        self.watermark = 0
        self.extra_flags["c"] = [*flags, *(part for mirror in mirrors for part in ("--mirror", getattr(mirror, "url", mirror)))]
        self.extra_flags["s"] = list(store_flags)
        self.extra_flags["w"] = list(worker_flags)
        self.run_init()

    def get_arguments(self, name: str) -> list[object]:
        return [*super().get_arguments(name), "--log-level", "debug"]

    def set_proxy(self, name: str, serve: Callable[[MirrorHandler, str], Any]) -> None:
        """Gives the named process an HTTP proxy of its own, which serve implements. It applies to Mirror.proxied_url."""
        url = Mirror(serve).url
        self.environments[name] = {"HTTP_PROXY": url, "http_proxy": url, "NO_PROXY": "", "no_proxy": ""}

    def get_status(self, *names: str) -> Status:
        status = super().get_status(*(names or self.stores))
        if status:
            require(status["watermark"] >= self.watermark, f"the watermark fell from {self.watermark} to {status['watermark']}")
            self.watermark = status["watermark"]
        return status


def create_certificate(directory: Path) -> tuple[Path, Path]:
    """Writes a self-signed certificate for 127.0.0.1 with the Go distribution's generator. Returns its path and that of its key."""
    go_root = subprocess.run(["go", "env", "GOROOT"], check=True, capture_output=True, text=True).stdout.strip()
    subprocess.run(["go", "run", f"{go_root}/src/crypto/tls/generate_cert.go", "--host", "127.0.0.1", "--ecdsa-curve", "P256", "--ca"],
                   cwd=directory, check=True, capture_output=True)
    return directory / "cert.pem", directory / "key.pem"


class QueryCluster(Cluster):
    """Syncs the directory of chain, for tests of the query ports, which can have TLS, a token and a limit on descriptors."""

    SYNC_TIMEOUT_SECONDS = 90

    def __init__(self, chain: Path, coordinator_count: int = 1, store_count: int = 1, worker_count: int = 2,
                 close_interval: str | None = None, mirror: object = None, coordinator_flags: Iterable[object] = (),
                 store_flags: Iterable[object] = (), has_tls: bool = False, token: str | None = None,
                 store_descriptor_limit: int | None = None, thread_count: int = 4, worker_memory_mb: int = 512) -> None:
        self.prepare(None, coordinator_count, store_count, worker_count, thread_count=thread_count, worker_memory_mb=worker_memory_mb)
        self.query_ports = [self.get_port(name, "query") for name in self.stores]
        self.tls_context = None
        self.headers = {}
        self.extra_flags["c"] = list(coordinator_flags)
        self.extra_flags["s"] = list(store_flags)
        if store_descriptor_limit:
            self.prefixes = {name: ["prlimit", f"--nofile={store_descriptor_limit}"] for name in self.stores}
        if has_tls:
            self.certificate_path, key_path = create_certificate(self.directory)
            self.tls_context = ssl.create_default_context(cafile=self.certificate_path)
            self.extra_flags["s"] += ["--tls-certificate", self.certificate_path, "--tls-key", key_path]
        if token:
            (self.directory / "token").write_text(token)
            self.headers = {"Authorization": f"Bearer {token}"}
            self.extra_flags["s"] += ["--token-file", self.directory / "token"]
        flags = ["--mirror", mirror or chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json"]
        if close_interval:
            (self.directory / "live").mkdir()
            start_source(self, "network", chain, "--publish", self.directory / "live", "--close-interval", close_interval)
            flags += ["--mirror", self.directory / "live", "--network", self.get_url("network")]
        self.run_init(*flags)

    def send_query(self, path: str, body: Any = None, store_index: int = 0, **options: Any) -> tuple[int, bytes]:
        url = f"{'https' if self.tls_context else 'http'}://127.0.0.1:{self.query_ports[store_index]}{path}"
        return send_request(url, body, self.headers, tls_context=self.tls_context, **options)

    def get_status(self, store_index: int = 0) -> Status:
        status_code, body = self.send_query("/v1/status", store_index=store_index, timeout_seconds=5)
        return json.loads(body) if status_code == 200 else {}

    def count_goroutines(self, name: str, function_name: str) -> int:
        """Returns the number of goroutines of a process whose stack has function_name."""
        stacks = send_request(self.get_url(name, "admin") + "/debug/pprof/goroutine?debug=2")[1].decode()
        return sum(function_name in stack for stack in stacks.split("\n\n"))
