#!/usr/bin/env python3
"""B2, D7: with the flags and mounts of the store's systemd unit or Kubernetes manifest, a store without a leader serves an earlier node's data.

s0 runs without privileges below a read-only root, in which only the mounts of the deployment are writable. The mount with --data
is then replaced. --no-trigger replaces it by a copy of itself. DEPLOY_DIRECTORY selects other files than deploy/. Requires root.
"""
import re
import shlex

from harness import *

DEPLOY_DIRECTORY = Path(os.environ.get("DEPLOY_DIRECTORY", Path(__file__).resolve().parents[3] / "deploy"))
USER_ID = 65532


def start_confined_store(node, root, text, mounts):
    """Starts s0 of node with the directory flags in text. These and mounts are relative to root."""
    for path in (WORK_DIRECTORY, node.directory, root.parent):
        path.chmod(0o755)
    for mount in mounts:
        (root / mount).mkdir(parents=True, exist_ok=True)
    subprocess.run(["chown", "-R", str(USER_ID), node.config_path.parent, *(root / mount for mount in mounts)], check=True)
    commands = [["mount", "--bind", "-o", "ro", root, root]]
    for mount in mounts:
        commands += [["mount", "--bind", root / mount, root / mount], ["mount", "-o", "remount,bind,rw", root / mount]]
    commands.append(["exec", "setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups", "--no-new-privs", root / "ledgersync"])
    script = " && ".join(shlex.join(map(str, command)) for command in commands) + ' "$@"'  # BINARY is $0.
    flags = [f"--{name}={root / path}" for name, path in re.findall(r"--(data|admission-directory)=/(\S+)", text)]
    node.start("s0", flags=flags, prefix=["unshare", "--mount", "sh", "-c", script])


def check_deployment(chain, text, mounts):
    fork, node, root = sync_fork_node(chain, MEDIUM_CHAIN, 1023), StorageCluster(chain), create_directory() / "root"
    data_path = re.search(r"--data=/(\S+)", text)[1]
    volume = root / next(mount for mount in mounts if Path(data_path).is_relative_to(mount))
    shutil.copytree(fork.directory / "s0", root / data_path)
    shutil.copy(BINARY, root / "ledgersync")
    for path in fork.config_path.parent.glob("*secret*"):
        shutil.copy(path, node.config_path.parent)
    fork.start_mirror()
    for cluster, saved_name in ((fork, "earlier"), (node, "own")):
        cluster.start("c0", "s1", "s2", "w0")
        start_confined_store(cluster, root, text, mounts)
        status = cluster.require_synced()
        require(not any("admission" in error["message"] for error in status["errors"]), describe_status(status))
        require(wait_until(lambda: cluster.check_ledger("s0", 2) == "correct", 30), "s0 is not admitted")
        cluster.kill()
        volume.rename(root.parent / saved_name)
    shutil.copytree(root.parent / ("earlier" if HAS_TRIGGER else "own"), volume)
    start_confined_store(node, root, text, mounts)
    require(wait_until(lambda: send_request(node.get_url("s0", "query") + "/v1/ledgers/2", timeout_seconds=12)[0] in (200, 503), 60), "s0 does not answer")
    results = [node.check_ledger("s0", int(path.name[:10]) + 10) for path in sorted((root / data_path).glob("segments/*.segment"))[-3:]]
    log(mounts, results)
    require(HAS_TRIGGER or set(results) == {"correct"}, "s0 does not serve its own directory")
    return "wrong" in results


def check_behavior():
    chain = write_chain(MEDIUM_CHAIN)
    unit, manifest = ((DEPLOY_DIRECTORY / name).read_text() for name in ("systemd/ledgersync-store.service", "kubernetes/store.yaml"))
    state_directories = ["var/lib/" + name for name in re.search(r"^StateDirectory=(.*)", unit, re.MULTILINE)[1].split()]
    return any([check_deployment(chain, unit, state_directories), check_deployment(chain, manifest, re.findall(r"mountPath: /([^,}]+)}", manifest))])


run_script(check_behavior)
