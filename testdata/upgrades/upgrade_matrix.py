#!/usr/bin/env python3
"""Nodes and backups of earlier builds must open with BINARY, with the same content digest and the same answers.

Usage: upgrade_matrix.py BINARY [--no-trigger] [--engine-none] [--sigterm] [--kill] [BUILD...]
BUILD names the file ledgersync-BUILD in $OLD_BINARY_DIRECTORY.
--no-trigger makes BINARY write the nodes too. --sigterm stops mid-sync nodes with SIGTERM and synced ones with SIGKILL; the default is the reverse.
--kill, which needs strace, kills BINARY at each step of the migration and within the conversion of a segment, for ETCD_BUILDS.
Each build generates its own chain. Answers are compared with those before the upgrade, with those of a node that
BINARY synced from genesis, and with the generated archive.
"""
from harness import *

ETCD_BUILDS = ["b07d963", "3b8b471", "3652da2", "ad0d03ff"]  # Their clusters need the command `upgrade`.
BUILDS = [word for word in sys.argv[2:] if not word.startswith("--")] or [*ETCD_BUILDS, "c11488c6"]
OLD_BINARY_DIRECTORY = Path(os.environ["OLD_BINARY_DIRECTORY"]).absolute()
HAS_META, IS_SIGNAL_SWAPPED = "--engine-none" not in sys.argv, "--sigterm" in sys.argv
HAS_KILLS = HAS_TRIGGER and "--kill" in sys.argv
ENGINE_FLAGS = [] if HAS_META else ["--engine", "none"]
TARGET_LEDGER, BLOCKED_CHECKPOINT = 2030, 1087
OPENER.addheaders = [("Ledgersync-Accept-Cleared-Merges", "true")]


def list_query_paths(url):
    """Returns (ledger, path) pairs. The answer to path is fixed once ledger is synced."""
    paths, accounts = [], []
    for ledger in [*range(1, TARGET_LEDGER, 37), 255, 256, 1023, 1024, TARGET_LEDGER]:
        paths += [(ledger, f"/v1/ledgers/{ledger}"), (ledger, f"/v1/ledgers/{ledger}/transactions?limit=200")]
        for transaction in get_json(url + paths[-1][1])["transactions"][:2]:
            paths.append((ledger, f"/v1/transactions/{transaction['hash']}"))
            accounts.append(transaction["source_account"])
    for account in list(dict.fromkeys(accounts))[:12]:
        for ledger in (500, TARGET_LEDGER):
            paths += [(ledger, f"/v1/accounts/{account}{suffix}") for suffix in (
                f"?ledger={ledger}", f"/transactions?from=1&to={ledger}&order=desc&limit=60", f"/statement?from=1&to={ledger}&format=csv")]
    return [*paths, (TARGET_LEDGER, f"/v1/meta?from=2&to={TARGET_LEDGER}")]


def fetch_answers(url, paths, last_ledger=TARGET_LEDGER):
    return {path: send_request(url + path) for ledger, path in paths if ledger <= last_ledger}


def find_changed_field(old, new, field=""):
    """Returns the first field of old that new lacks or changes. Added fields and the encoding of cursors are ignored."""
    if isinstance(old, dict) and isinstance(new, dict):
        if "liquidity_pool_id" in old and "is_authorized" in old:
            old = {**old, "is_authorized": True}  # CHANGELOG.md documents this correction.
        return next(filter(None, (find_changed_field(value, new.get(key), f"{field}.{key}") for key, value in old.items() if key != "next_cursor")), None)
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return next(filter(None, (find_changed_field(*pair, f"{field}[]") for pair in zip(old, new))), None)
    return None if old == new else f"{field}: {str(old)[:60]} became {str(new)[:60]}"


class Reference:
    """A chain, and the answers of a node that BINARY synced from it."""

    def __init__(self, build, old_binary):
        # Protocol 12 starts early enough that every pending merge is committed by TARGET_LEDGER, so a restore must replay nothing.
        keys = {} if build == "b07d963" else {"mix": "public", "upgrades": [[0, 1], [0.1, 8], [0.25, 10], [0.4, 11], [0.5, 12], [0.7, 15], [0.8, 19]]}
        self.chain = generate_chain(f"{build}-chain", binary=old_binary, load=[[0, 3]], **keys)
        hashes_path = self.chain / "lower-hashes.json"
        hashes_path.write_text(json.dumps([row for row in json.loads((self.chain / "trusted-hashes.json").read_text()) if row[0] < TARGET_LEDGER]))
        self.flags = ["--trusted-hashes", hashes_path, "--trusted-hash", get_trusted_hash(self.chain, TARGET_LEDGER), *ENGINE_FLAGS]
        node = Node(f"{build}-reference", "--mirror", self.chain / "archive", *self.flags)
        node.require_synced()
        self.paths = list_query_paths(node.url)
        self.answers, self.audit = fetch_answers(node.url, self.paths, TARGET_LEDGER), get_json(node.url + "/v1/audit")
        self.archive_differences = self.compare_archive(node.url)
        require(not (HAS_META and self.archive_differences) and self.audit["content_digest"], f"the reference node differs in {self.archive_differences}")
        node.stop()

    def compare_archive(self, url):
        return compare_archives(url, lambda path: (self.chain / "archive" / path).read_bytes(), TARGET_LEDGER)[1]

    def list_violations(self, node, old_answers):
        status = node.wait_for_status(lambda status: status["watermark"] == TARGET_LEDGER) and node.wait_until_synced()
        if not status:
            return [f"not synced: {describe_status(node.get_status())}"]
        audit = get_json(node.url + "/v1/audit")
        violations = [f"{key} is {audit.get(key)}, expected {self.audit[key]}" for key in ("watermark", "content_digest") if audit.get(key) != self.audit[key]]
        answers = fetch_answers(node.url, self.paths, TARGET_LEDGER)
        violations += [f"{path} differs from the reference node: {answer[0]} {answer[1][:150]}" for path, answer in answers.items() if answer != self.answers[path]]
        for path, (status_code, body) in old_answers.items():
            # CHANGELOG.md documents changes to the rows of statements and of account history.
            if status_code == 200 and not re.search(r"statement|transactions\?from|/meta", path) and answers[path][0] == 200:
                if field := find_changed_field(json.loads(body), json.loads(answers[path][1])):
                    violations.append(f"{path} changed at the upgrade: {field}")
        violations += [f"/archive/{path} differs" for path in self.compare_archive(node.url) if path not in self.archive_differences]
        exit_code, output = run_command("verify", "--node", node.url)
        violations += [f"verify has exit code {exit_code}: {get_last_lines(output)}"] * (exit_code != 0)
        return violations + [f"status has the error {error['message'][:300]}" for error in node.get_status().get("errors") or []]


def check_restore(name, reference, backup_directory, backup_output):
    flags = get_restore_flags(backup_output)
    exit_code, output = run_command("verify", "--backup", backup_directory, "--trusted-hash", get_trusted_hash(reference.chain, TARGET_LEDGER))
    node = Node(name, *flags, *([] if "--engine" in flags else ENGINE_FLAGS))
    violations = reference.list_violations(node, {})
    if not all(row.get("cloned_from") for row in node.get_status().get("provenance") or [{}]):
        violations.append(f"ledgers were replayed: {node.get_status().get('provenance')}")
    node.stop()
    return violations + [f"verify --backup has exit code {exit_code}: {get_last_lines(output)}"] * (exit_code != 0)


def list_store_names(node: Endpoint) -> list[str]:
    return sorted(store["name"] for store in node.get_status().get("stores", []))


def start_old_cluster(name: str, flags: list[object], build: str, old_binary: str) -> Cluster:
    cluster = Cluster(name, *flags, store_count=3, binary=old_binary)
    if HAS_TRIGGER and build in ETCD_BUILDS:
        peer_address = cluster.get_address("coordinator-0", "peer")
        cluster.extra_flags["c"] = ["--peer-addresses", peer_address, "--peer-listen", peer_address]
    return cluster.start()


def list_old_commands(node: Node | Cluster, flags: list[object]) -> list[list[object]]:
    """Returns the commands with which the earlier release opens the directories of node."""
    if isinstance(node, Node):
        return [["sync", "--data", node.directory, "--listen", node.address, *flags]]
    old_config_path = shutil.copy(node.config_path, node.config_path.with_name("old.toml"))
    return [[old_config_path if word == node.config_path else word for word in node.get_arguments(name)]
            for name in ("coordinator-0", "store-0")]


def kill_at_system_call(arguments: list[object], system_calls: str, paths: list[Path]) -> None:
    """Runs BINARY until one of its processes enters one of system_calls on one of paths, and kills it before the call."""
    trace_path = create_directory("strace-") / "trace"
    trace_path.touch()
    options = ["-f", "-o", trace_path, "-e", f"trace={system_calls}", "-e", f"inject={system_calls}:signal=KILL"]
    process = spawn_process(["strace", *options, *(f"--trace-path={path}" for path in paths), BINARY, *arguments],
                            trace_path.with_name("output.log"))
    wait_until(lambda: process.poll() is not None or "killed by SIGKILL" in trace_path.read_text(), 60)
    is_killed = "killed by SIGKILL" in trace_path.read_text()
    kill_process(process)
    require(is_killed, f"{arguments[0]} has not called {system_calls} on {paths[0]}: {get_last_lines(process.log_path.read_text())}")
    log(f"killed {arguments[0]} at {system_calls} on {paths[0].relative_to(WORK_DIRECTORY)}")


def kill_during_migration(arguments: list[object], directory: Path) -> None:
    """Kills the command before it writes the identity of directory, and in its next run before it writes the record."""
    if HAS_KILLS:
        kill_at_system_call(arguments, "/^rename", [directory / "identity.json"])
        kill_at_system_call(arguments, "/^(rename|pwrite)", [directory / "record"])


def kill_during_conversion(arguments: list[object], directory: Path) -> None:
    """Kills the command before it renames a converted segment, and in its next run while a segment has both files."""
    if HAS_KILLS:
        old_paths = sorted(directory.glob("segments/*.segment"))
        kill_at_system_call(arguments, "/^rename", [directory / f"segments/{index}.tmp" for index in range(1, 9)])
        kill_at_system_call(arguments, "/^unlink", old_paths)


def interrupt_first_starts(node: Node | Cluster, flags: list[object], build: str) -> None:
    if isinstance(node, Node):
        arguments = ["sync", "--data", node.directory, "--listen", node.address, "--workers", 1, *flags]
        for name in ("store-1", "coordinator-0"):
            kill_during_migration(arguments, node.directory / name)
        kill_during_conversion(arguments, node.directory / "store-0")
        return
    if build == "ad0d03ff":  # Its processes migrate their own directories.
        for name in ("coordinator-0", "store-1"):
            kill_during_migration(node.get_arguments(name), node.directory / name)
    kill_during_conversion(node.get_arguments("store-0"), node.directory / "store-0")


def run_upgrade(cluster: Cluster, name: str) -> None:
    arguments = ["upgrade", "--config", cluster.config_path, "--data", cluster.directory / name]
    if HAS_KILLS and name == "store-0":  # Only the first run changes the configuration.
        kill_at_system_call(arguments, "/^rename", [cluster.config_path])
    kill_during_migration(arguments, cluster.directory / name)
    run_checked(*arguments)


def upgrade_cluster(cluster: Cluster, build: str) -> list[str]:
    """Follows the steps of the changelog, with one directory at a time as on separate machines. Returns the violations."""
    cluster.binary, cluster.extra_flags["c"] = None, []
    violations = []
    if build not in ETCD_BUILDS:
        return violations
    run_upgrade(cluster, "store-0")
    if HAS_TRIGGER and build != "ad0d03ff":  # Its directories have no node ID.
        for name in cluster.coordinators + cluster.stores[1:]:
            exit_code, output = run_command(*cluster.get_arguments(name), timeout_seconds=20)
            if exit_code != 2 or "upgrade" not in output:
                violations.append(f"{name} has exit code {exit_code} before its upgrade, expected 2: {get_last_lines(output)}")
            run_upgrade(cluster, name)
    return violations


def check_rollback(node: Node | Cluster, commands: list[list[object]], old_binary: str) -> list[str]:
    """The earlier release must refuse each migrated directory, and leave its data."""
    def hash_files() -> dict[Path, bytes]:
        paths = [path for role in ("store", "coordinator") for path in node.directory.glob(f"{role}-?/**/*") if path.is_file()]
        return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths if path.name not in ("peer.crt", "crash-output")}

    violations, expected = [], hash_files()
    for arguments in commands:
        exit_code, output = run_command(*arguments, timeout_seconds=20, binary=old_binary)
        log(f"rollback of {arguments[0]}: exit code {exit_code}: {get_last_lines(output, 1)}")
        if exit_code not in (1, 2):
            violations.append(f"{arguments[0]} of the earlier release has exit code {exit_code}, expected a refusal")
    changed = {path for path, _ in expected.items() ^ hash_files().items()}
    return violations + [f"the earlier release has changed {path}" for path in sorted(changed)]


def check_upgrade(build, old_binary, reference, topology, phase):
    """Yields (column, violations) for one node, and for its backups."""
    name, is_released = f"{build}-{topology}-{phase}", threading.Event()

    class MirrorHandler(Handler):
        def do_GET(self):
            if phase == "mid-sync" and self.path.endswith(get_checkpoint_path("transactions", BLOCKED_CHECKPOINT)):
                is_released.wait()
            path = reference.chain / "archive" / self.path.lstrip("/")
            # A synced node must open without fetching transactions again.
            is_withheld = phase == "synced" and is_released.is_set() and self.path.startswith("/transactions")
            self.send_reply(200, path.read_bytes()) if path.is_file() and not is_withheld else self.send_reply(404)

        do_HEAD = do_GET

    flags = ["--mirror", start_server(MirrorHandler), *reference.flags]
    node = Node(name, *flags, "--stores", 2, binary=old_binary) if topology == "sync" else start_old_cluster(name, flags, build, old_binary)
    status = node.require_synced() if phase == "synced" else node.wait_for_status(lambda status: status["watermark"] >= 511)
    require(status, f"{name} has not reached ledger 511")
    old_answers = fetch_answers(node.url, reference.paths, status["watermark"])
    backup_directory, has_backup = WORK_DIRECTORY / f"{name}-backup", build != "b07d963" and topology == "sync"
    if has_backup:
        _, backup_output = run_command("backup", "--node", node.url, "--output", backup_directory, binary=old_binary)
        require((backup_directory / "backup.json").exists(), f"backup wrote no manifest: {backup_output[-300:]}")
    if topology == "cluster" and phase == "synced" and build != "b07d963":  # Its drain times out.
        node.run_admin("store", "drain", "store-2")
        require(node.wait_for_status(lambda status: len(status["stores"]) == 2), "store-2 is not drained")
        node.stop(node.stores.pop())
    old_watermark, old_stores = node.get_status()["watermark"], list_store_names(node)
    node.kill() if (phase == "mid-sync") != IS_SIGNAL_SWAPPED else node.stop()
    if phase == "synced":
        is_released.set()
    old_commands = list_old_commands(node, flags)
    violations = [] if topology == "sync" else upgrade_cluster(node, build)
    if build in ETCD_BUILDS:
        interrupt_first_starts(node, flags, build)
    node.start(*flags, "--stores", 2) if topology == "sync" else node.start()
    first_watermark = (node.wait_for_status(bool) or {}).get("watermark", -1)
    is_released.set()
    log(f"{name}: watermark {old_watermark} before the upgrade, {first_watermark} after it")
    if first_watermark < old_watermark:
        violations.append(f"the first watermark is {first_watermark}, expected at least {old_watermark}")
    violations += reference.list_violations(node, old_answers)
    new_stores = list_store_names(node)
    if new_stores != old_stores:
        violations.append(f"the stores are {new_stores}, expected {old_stores}")
    if has_backup and phase == "mid-sync":
        exit_code, backup_output = run_command("backup", "--node", node.url, "--output", backup_directory)
        if exit_code != 0:
            has_backup = False
            yield "extend and restore", [f"backup has exit code {exit_code}: {get_last_lines(backup_output)}"]
    node.kill()
    yield f"{topology} {phase}", violations + (check_rollback(node, old_commands, old_binary) if HAS_TRIGGER else [])
    if has_backup:
        yield "restore" if phase == "synced" else "extend and restore", check_restore(f"{name}-restored", reference, backup_directory, backup_output)


def check_matrix():
    results = {}
    for build in BUILDS:
        old_binary = str(OLD_BINARY_DIRECTORY / f"ledgersync-{build}") if HAS_TRIGGER else BINARY
        reference = Reference(build, old_binary)
        log(f"{build}: {len(reference.paths)} queries, {sum(answer[0] == 200 for answer in reference.answers.values())} with status code 200")
        for topology in ("sync", "cluster"):
            for phase in ("mid-sync", "synced"):
                for column, violations in check_upgrade(build, old_binary, reference, topology, phase):
                    results[build, column] = "FAIL" if violations else "pass"
                    log(build, column, f"{len(violations)} violations", *(f"\n    {text}" for text in violations[:4]))
    columns = ["sync mid-sync", "sync synced", "cluster mid-sync", "cluster synced", "restore", "extend and restore"]
    for row in [["build", *columns], ["---"] * 7, *([build, *(results.get((build, column), "n/a") for column in columns)] for build in BUILDS)]:
        print("|", " | ".join(row), "|")
    return "FAIL" in results.values()


if not HAS_META:
    TARGET_LEDGER = 2047  # --engine none syncs only whole checkpoints.
if __name__ == "__main__":
    run_script(check_matrix)
