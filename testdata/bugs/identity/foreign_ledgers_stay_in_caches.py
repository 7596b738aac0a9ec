#!/usr/bin/env python3
"""B2: a store on a directory of another chain answers its peers until the leader has compared its inventory.

Trigger: s0 restarts on that directory while clients read ledgers at s1. Control: it restarts on its own directory.
The coordinator and s2 restart 6 s after s0. With --released, LEDGERSYNC_PROTOCOL_3_BINARY writes the other directory.
"""
import collections
import threading
from harness import *


def check() -> bool:
    chain = write_chain(MEDIUM_CHAIN)
    if "--released" in sys.argv:
        set_default_binary(require(os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY"), "LEDGERSYNC_PROTOCOL_3_BINARY is not set"))
    other = sync_fork_node(chain, MEDIUM_CHAIN, 3071)
    set_default_binary(BINARY)
    node = StorageCluster(chain)
    node.start()
    node.require_synced()
    absent_firsts = set(range(256, 3072, 256)) - node.list_segments("s1").keys()
    source = max(other.stores, key=lambda name: len(absent_firsts & other.list_segments(name).keys()))
    require(absent_firsts, "s1 has every segment")
    node.kill("c0", "s0", "s2")
    if HAS_TRIGGER:
        shutil.rmtree(node.directory / "s0")
        shutil.copytree(other.directory / source, node.directory / "s0")
    wrong: set[tuple[str, int]] = set()
    deadline = time.monotonic() + 7

    def read_ledgers(name: str) -> None:
        while time.monotonic() < deadline:
            ledger = random.randrange(256, 3072)
            if node.check_ledger(name, ledger) == "wrong":
                wrong.add((name, ledger))

    readers = [threading.Thread(target=read_ledgers, args=("s1",)) for _ in range(2)]
    node.start("s0")
    for reader in readers:
        reader.start()
    time.sleep(6)
    node.start("c0", "s2")
    for reader in readers:
        reader.join()
    log("wrong ledgers during the restart:", dict(collections.Counter(name for name, _ in wrong)))
    time.sleep(6)
    log(describe_status(node.get_status("s1")), "verify exits", node.run_verify("s1").returncode)
    log("the same requests afterwards:", dict(collections.Counter(node.check_ledger(name, ledger) for name, ledger in wrong)))
    return bool(wrong)


run_script(check)
