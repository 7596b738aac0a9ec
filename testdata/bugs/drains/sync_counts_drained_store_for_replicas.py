"""After a drain, `sync --stores 2 --replicas 2` has one active store. It must refuse those flags, or reach its target.

With --no-trigger no store is drained.
"""
from harness import *


def check() -> list[str]:
    chain = write_chain(PUBLIC_CHAIN)
    flags = ["--mirror", chain / "archive", "--stores", 2]
    node = start_synced_node(*flags, "--replicas", 1, "--trusted-hash", get_trusted_hash(chain, 1023))
    if HAS_TRIGGER:
        run_binary("store", "drain", "--wait", "--data", node.directory, "store-1", check=True)
    node.stop()
    node.start(*flags, "--replicas", 2, "--trusted-hash", get_trusted_hash(chain, 2047))
    if node.wait_while_running(lambda status: status["watermark"] == 2047, 25) or node.process.poll() == 2:
        return []
    return [f"sync accepts the flags, and the watermark stands: {describe_status(require(node.get_status(), 'sync reports its status'))}"]


run_script(check)
