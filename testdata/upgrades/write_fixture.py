#!/usr/bin/env python3
"""Writes internal/migration/testdata/RELEASE.tar.zst with the binary of a release. Never rewrite an existing file.

Usage: write_fixture.py BINARY RELEASE GENERATOR_BINARY
GENERATOR_BINARY is a build of b07d963, whose chain every release can sync. The archive holds:
  node/     the directory of sync with three stores at ledger 191, after a mirror command and the drain of store-2
  cluster/  the directories of a coordinator and two stores that waited for the checkpoint 191, killed with SIGKILL
  backup/   a backup of node, if the release has that command
"""
from harness import *

RELEASE, GENERATOR_BINARY = sys.argv[2:4]
LAST_LEDGER = 191
ETCD_RELEASES = ("b07d963", "3b8b471", "3652da2", "ad0d03ff")


def write_node(flags: list[object], archive: Path) -> None:
    node = Node("node", *flags, "--stores", 3, "--replicas", 2, "--transient-timeout", "7m")
    log(describe_status(status := node.require_synced()), status["content_digest"])
    added_mirror = shutil.copytree(archive, WORK_DIRECTORY / "added-mirror")
    run_checked("mirror", "add", "--data", node.directory, added_mirror)
    if RELEASE != "b07d963":  # It has no backups, and its drain times out.
        run_checked("store", "drain", "--data", node.directory, "store-2")
        require(node.wait_for_status(lambda status: len(status["stores"]) == 2), "store-2 is not drained")
        run_checked("backup", "--node", node.url, "--output", WORK_DIRECTORY / "backup")
    node.stop()


def write_cluster(flags: list[object], archive: Path) -> None:
    (archive / get_checkpoint_path("transactions", LAST_LEDGER)).unlink()
    cluster = Cluster("cluster", *flags, store_count=2)
    if RELEASE in ETCD_RELEASES:
        peer_address = cluster.get_address("coordinator-0", "peer")
        cluster.extra_flags["c"] = ["--peer-addresses", peer_address, "--peer-listen", peer_address]
    cluster.start()
    require(cluster.wait_for_status(lambda status: status["watermark"] == 127), "the cluster has not reached ledger 127")
    time.sleep(1)  # The catalog's database lags its log.
    cluster.kill()


def write_fixture() -> bool:
    chain = generate_chain(ledger_count=LAST_LEDGER, binary=GENERATOR_BINARY, accounts=20, load=[[0, 0.3]])
    trusted_hash = get_trusted_hash(chain, LAST_LEDGER)
    log(trusted_hash)
    flags = ["--mirror", chain / "archive", "--trusted-hash", trusted_hash, "--segment-ledgers", 64]
    write_node(flags, chain / "archive")
    write_cluster(flags, chain / "archive")
    output = Path(__file__).resolve().parents[2] / f"internal/migration/testdata/{RELEASE}.tar.zst"
    require(not output.exists(), f"{output} exists")
    patterns = ("logs", "buckets", "worker-*", "endpoints.json", "secret", "run-secret", "config", "peer.*", "*.tmp", "*.log")
    excluded = [f"--exclude={pattern}" for pattern in patterns]
    names = [name for name in ("node", "cluster", "backup") if (WORK_DIRECTORY / name).exists()]
    subprocess.run(["tar", "-C", WORK_DIRECTORY, "-I", "zstd -19 --long=27", "--owner=0", "--group=0", *excluded, "-cf", output, *names], check=True)
    return False


if __name__ == "__main__":
    run_script(write_fixture)
