#!/usr/bin/env python3
"""The record of a store from another chain with the same passphrase gives the node that chain's watermark and hashes, for good.

The old chain is a fork of the new one and is longer, as after a reset of a test network.
Trigger: s0 of the new node is started for 5 s on the directory that s0 of the old node left, and then on its own again. Control: on a copy of its own.
With --other-passphrase, the old node is of an unrelated network and its identity.json is deleted. The store is refused, but after the merge.
"""
import collections
from harness import *


def check():
    chain = write_chain(MEDIUM_CHAIN)
    if "--other-passphrase" in sys.argv:
        old = StorageCluster(write_chain({**MEDIUM_CHAIN, "seed": 14}))
        old.start()
        old.require_synced()
        old.kill()
        (old.directory / "s0/identity.json").unlink()
    else:
        old = sync_fork_node(chain, MEDIUM_CHAIN, 4095)
    node = StorageCluster(chain, trust_flags=["--trusted-hash", f"3071:{read_header(chain / 'archive', 3071)[:32].hex()}"])
    node.start()
    log("new node:", describe_status(node.require_synced()))
    node.kill("s0")
    own = shutil.move(node.directory / "s0", node.directory / "s0.own")
    shutil.copytree(old.directory / "s0" if HAS_TRIGGER else own, node.directory / "s0")
    node.start("s0")
    time.sleep(5)
    log("exit code of s0:", node.processes["s0"].poll())
    node.kill()
    shutil.rmtree(node.directory / "s0")
    shutil.move(own, node.directory / "s0")
    node.start()
    time.sleep(5)
    status = require(node.wait_for_status(lambda status: True, 20), "no status after the restart")
    expected_hash = read_header(chain / "archive", status["watermark"])[:32].hex()
    log("with its own directory again, after a restart of every process:", describe_status(status))
    log(f"header_hash of ledger {status['watermark']}: {status['header_hash']}, expected {expected_hash}")
    log("GET /v1/ledgers/N at s1:", dict(collections.Counter(node.check_ledger("s1", ledger) for ledger in range(32, 3072, 256))))
    return status["watermark"] != 3071 or status["header_hash"] != expected_hash


run_script(check)
