#!/usr/bin/env python3
"""G3, D6: after the loss of the catalog, the marks in one directory of another chain make the node's own segments foreign.

Trigger: the catalog is lost, and s0 starts first, on a directory of a shorter fork. Then s0 gets an empty directory, the catalog
is deleted again, and all processes restart. Control: s0 keeps its own directory. No mirror runs.
With --released, LEDGERSYNC_PROTOCOL_3_BINARY writes the directories of both nodes.
"""
from harness import *


def check() -> bool:
    chain = write_chain(MEDIUM_CHAIN)
    if "--released" in sys.argv:
        set_default_binary(require(os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY"), "LEDGERSYNC_PROTOCOL_3_BINARY is not set"))
    other = sync_fork_node(chain, MEDIUM_CHAIN, 1023)
    source = next(name for name in other.stores if 1 in other.list_segments(name))
    node = StorageCluster(chain, store_count=2, trust_flags=["--trusted-hash", f"4095:{read_header(chain / 'archive', 4095)[:32].hex()}"])
    node.start()
    node.require_synced()
    node.kill()
    node.kill("mirror")
    set_default_binary(BINARY)
    if "--released" in sys.argv:
        node.upgrade()
    shutil.rmtree(node.directory / "c0")
    shutil.move(node.directory / "s0", node.directory / "own")
    shutil.copytree(other.directory / source if HAS_TRIGGER else node.directory / "own", node.directory / "s0")
    node.start("c0", "s0", "w0")
    time.sleep(4)
    node.start("s1")
    time.sleep(8)
    log(describe_status(node.get_status()), "coordinator runs:", node.is_running("c0"), (node.directory / "c0.log").read_text()[-400:])
    results = [node.check_ledger("s1", 250)]
    log("ledger 250 at s1:", results[0])
    node.kill()
    for name in ("c0", "s0"):
        shutil.rmtree(node.directory / name)
    node.start()
    is_synced = node.wait_for_status(lambda status: status["state"] == "synced", 15)
    displaced = sorted(path.name[:21] for path in node.directory.glob("s1/foreign/*"))
    log("with an empty s0 and a new catalog:", describe_status(node.get_status()), "own segments in s1/foreign:", displaced)
    log("own segments in s1/found:", sorted(path.name[:21] for path in node.directory.glob("s1/found/segments/*")))
    return bool(displaced) or "wrong" in results or not is_synced


run_script(check)
