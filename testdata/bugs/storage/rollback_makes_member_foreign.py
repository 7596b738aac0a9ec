#!/usr/bin/env python3
"""G6: after a rollback to a released build, which removes the node ID from records, and a second upgrade, a member is refused as another node's.

The environment variable LEDGERSYNC_PROTOCOL_3_BINARY is the path of the build of 3652da2. s2 is absent while that build syncs further.
--one-store starts only s2 with that build, against the upgraded cluster. --no-trigger never starts it.
"""
import common
from common import *


def check_behavior() -> bool:
    released_binary = require(os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY"), "LEDGERSYNC_PROTOCOL_3_BINARY is not set")
    chain = generate_chain(SMALL_CHAIN)
    node = Cluster(chain, trust_flags=["--trusted-hash", f"2047:{read_header(chain / 'archive', 2047)[:32].hex()}"])
    node.start()
    expected = node.wait_until_synced()
    common.BINARY = released_binary if HAS_TRIGGER else BINARY
    if "--one-store" in sys.argv:
        node.stop("s2")
        node.start("s2")
        time.sleep(2)
    elif HAS_TRIGGER:
        node.stop()
        node.coordinator_flags = ["--trusted-hashes", chain / "trusted-hashes.json"]
        node.start("c0", "s0", "s1", "w0")
        expected = require(node.wait_for_status(lambda status: status["watermark"] == 4095, 90), "the released build does not sync")
    node.stop()
    common.BINARY = BINARY
    node.start()
    status = node.wait_for_status(lambda status: status["state"] == "synced" and sum(store["connected"] for store in status["stores"]) == 3, 20)
    log(summarize_status(status) if status else send_request(node.get_port("s0"), "/v1/status"))
    return not status or status["content_digest"] != expected["content_digest"] or node.check_ledger("s2", 2000) != "correct"


run_script(check_behavior)
