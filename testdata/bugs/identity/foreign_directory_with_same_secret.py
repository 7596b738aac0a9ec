#!/usr/bin/env python3
"""B2, D7: without a leader, a store serves the directory of another node that has the same secret and coordinator hosts.

--no-trigger starts s0 on a copy of its own directory.
"""
from harness import *


def check_behavior(has_same_path: bool = False) -> bool:
    chain = write_chain(MEDIUM_CHAIN)
    fork, node = sync_fork_node(chain, MEDIUM_CHAIN, 1023), StorageCluster(chain)
    for path in fork.config_path.parent.glob("*secret*"):
        shutil.copy(path, node.config_path.parent)
    foreign_directory = shutil.move(fork.directory / "s0", node.directory / "s0.foreign")
    if has_same_path:
        node.directory = fork.directory
        for name in ("c0", "s1", "s2", "w0"):
            shutil.rmtree(node.directory / name, ignore_errors=True)
    node.start()
    node.require_synced()
    node.kill("c0", "s0")
    own_directory = shutil.move(node.directory / "s0", node.directory / "s0.own")
    shutil.copytree(foreign_directory if HAS_TRIGGER else own_directory, node.directory / "s0")
    node.start("s0")
    wait_for_answer_or_refusal(node, "s0")
    return any(node.check_ledger("s0", first + 10) == "wrong" for first in sorted(node.list_segments("s0"), reverse=True)[:3])


if __name__ == "__main__":
    run_script(check_behavior)
