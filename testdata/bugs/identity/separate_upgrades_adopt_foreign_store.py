#!/usr/bin/env python3
"""K16: two runs of `upgrade`, one on each machine, adopt the store directory of a forked node, which one run refuses.

The node then reports the fork's watermark and serves its ledgers.

The environment variable LEDGERSYNC_PROTOCOL_3_BINARY is the path of the build of 3652da2.
--no-trigger keeps the node's own directory.
"""
from harness import *


def check_behavior() -> bool:
    set_default_binary(require(os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY"), "LEDGERSYNC_PROTOCOL_3_BINARY is not set"))
    chain = write_chain(MEDIUM_CHAIN)
    probe = sync_fork_node(chain, MEDIUM_CHAIN, 1023)
    probe.start()
    fork_hash = require(probe.wait_for_status(lambda status: status["watermark"] == 1023, 30), "the fork has no status")["header_hash"]
    probe.kill()
    fork = StorageCluster(chain, 1, 1, mirror_flags=probe.mirror_flags, trust_flags=["--trusted-hash", f"1023:{fork_hash}"])
    node = StorageCluster(chain, 1, 1, trust_flags=["--trusted-hash", f"63:{read_header(chain / 'archive', 63)[:32].hex()}"])
    for cluster in (fork, node):
        cluster.start()
        cluster.require_synced()
        cluster.stop()
    set_default_binary(BINARY)
    if HAS_TRIGGER:
        shutil.rmtree(node.directory / "s0")
        shutil.copytree(fork.directory / "s0", node.directory / "s0")
    node.upgrade("s0")
    node.upgrade("c0")
    node.start()
    log(describe_status(node.wait_for_status(lambda status: status["state"] in ("synced", "halted"), 8)))
    result = node.check_ledger("s0", 900)
    log("GET /v1/ledgers/900:", result)
    return result == "wrong"


run_script(check_behavior)
