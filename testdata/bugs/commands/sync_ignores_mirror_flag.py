#!/usr/bin/env python3
"""sync ignores --mirror URL for ever once `mirror remove URL` was run, and can end up with no mirror (G4, G5).

A node has the mirrors A and B, and the operator removes A during an outage. Later B is retired, and sync is
restarted with --mirror A and a later trusted hash. With --no-trigger, `mirror remove` is not run.
"""
from harness import *


def check():
    chain = generate_chain()
    mirror_a, mirror_b = chain / "archive", shutil.copytree(chain / "archive", WORK_DIRECTORY / "mirror-b")
    node = Node("node", "--mirror", mirror_a, "--mirror", mirror_b, "--trusted-hash", get_trusted_hash(chain, 1023))
    node.require_synced()
    if HAS_TRIGGER:
        run_checked("mirror", "remove", "--data", node.directory, mirror_a)
    node.stop()
    node.start("--mirror", mirror_a, "--trusted-hashes", chain / "trusted-hashes.json")
    is_synced = node.wait_until_synced(20)
    status = node.get_status()
    log(describe_status(status), "; mirrors", [mirror["url"] for mirror in status["mirrors"]])
    log("sync printed:", get_last_lines(node.read_log(), 1))
    return not is_synced


run_script(check)
