#!/usr/bin/env python3
"""G6: after a rollback to a released build, which removes the node ID from records, and a second upgrade, a member is refused as another node's.

The environment variable LEDGERSYNC_PROTOCOL_3_BINARY is the path of the build of 3652da2. s2 is absent while that build syncs further.
--one-store starts only s2 with that build, against the upgraded cluster. --no-trigger never starts it.
"""
from harness import *


def check_behavior() -> bool:
    released_binary = require(os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY"), "LEDGERSYNC_PROTOCOL_3_BINARY is not set")
    chain = write_chain(MEDIUM_CHAIN)
    node = StorageCluster(chain, trust_flags=["--trusted-hash", f"2047:{read_header(chain / 'archive', 2047)[:32].hex()}"])
    node.start()
    expected = node.require_synced()
    set_default_binary(released_binary if HAS_TRIGGER else BINARY)
    if "--one-store" in sys.argv:
        node.kill("s2")
        node.start("s2")
        time.sleep(2)
    elif HAS_TRIGGER:
        node.kill()
        node.extra_flags["c"] = ["--trusted-hashes", chain / "trusted-hashes.json"]
        node.start("c0", "s0", "s1", "w0")
        expected = require(node.wait_for_status(lambda status: status["watermark"] == 4095, 90), "the released build does not sync")
    node.kill()
    set_default_binary(BINARY)
    node.start()
    status = node.wait_for_status(lambda status: status["state"] == "synced" and sum(store["connected"] for store in status["stores"]) == 3, 20)
    log(describe_status(status) if status else send_request(node.get_url("s0", "query") + "/v1/status", timeout_seconds=12))
    return not status or status["content_digest"] != expected["content_digest"] or node.check_ledger("s2", 2000) != "correct"


run_script(check_behavior)
