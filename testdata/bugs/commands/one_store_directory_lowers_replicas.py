#!/usr/bin/env python3
"""`sync --stores 3` lowers replicas from 3 to 2 if layout.json is lost and only one store's directory is left.

The records of the remaining store and of the coordinator have replicas=3. Expected: 3 replicas, or a refusal.
With --no-trigger the same directories are lost, and layout.json stays.
"""
from harness import *


def check_replicas() -> list[str]:
    flags = [*get_source_flags(generate_chain()), "--stores", 3]
    node = Node("node", *flags, "--replicas", 3)
    require(node.require_synced()["replicas"] == 3, "the first run has 3 replicas")
    node.stop()
    for name in ("store-1", "store-2"):
        shutil.rmtree(node.directory / name)
    if HAS_TRIGGER:
        (node.directory / "layout.json").unlink()
    node.start(*flags)
    if not node.wait_while_running():
        require(node.process.poll() is not None, "the node is synced or has exited")
        return []
    status = node.require_synced()
    return [] if status["replicas"] == 3 else [f"replicas is {status['replicas']}, expected 3; errors in status: {status['errors']}"]


run_script(check_replicas)
