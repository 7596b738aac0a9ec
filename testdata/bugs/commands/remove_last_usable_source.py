#!/usr/bin/env python3
"""`mirror remove` accepts the last meta source of --engine meta, and the last archive beside a backup (G5).

Both commands must be refused. With --no-trigger each node has a second source of that kind, and the commands must succeed.
"""
from harness import *


def remove_source(name: str, source: Path, *flags: object) -> bool:
    """Returns True if a new cluster with flags accepts the removal of source."""
    cluster = Cluster(name, *flags).start()
    cluster.require_synced()
    exit_code, output = run_command("mirror", "remove", "--config", cluster.config_path, source)
    log(f"{name}: mirror remove exits {exit_code}:", get_last_lines(output))
    cluster.kill()
    return exit_code == 0


def check_behavior() -> bool:
    chain, backup = generate_chain(), WORK_DIRECTORY / "backup"
    run_checked("sim", "lake", "--data", chain)
    copy, flags = shutil.copytree(chain, WORK_DIRECTORY / "copy"), get_source_flags(chain)
    node = Node("source", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 1023))
    node.require_synced()
    run_checked("backup", "--node", node.url, "--output", backup)
    node.kill()
    results = [
        remove_source("meta", chain / "lake", *flags, "--engine", "meta", "--meta-source", chain / "lake", *([] if HAS_TRIGGER else ["--meta-source", copy / "lake"])),
        remove_source("restored", chain / "archive", *flags, "--clone-from", backup, *([] if HAS_TRIGGER else ["--mirror", copy / "archive"]))]
    return any(results) if HAS_TRIGGER else not all(results)


run_script(check_behavior)
