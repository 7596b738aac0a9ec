#!/usr/bin/env python3
"""G6: after an attempted rollback to a released build and a second upgrade, a member is refused as another node's.

The environment variable LEDGERSYNC_PROTOCOL_3_BINARY is the path of the build of 3652da2, which gets the configuration without node_id.
It either refuses the directories or syncs further, while s2 is absent.
--one-store starts only s2 with that build, against the upgraded cluster. --no-trigger never starts it.
"""
from harness import *


def check_behavior() -> bool:
    released_binary = require(os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY"), "LEDGERSYNC_PROTOCOL_3_BINARY is not set")
    chain = write_chain(MEDIUM_CHAIN)
    node = StorageCluster(chain, trust_flags=["--trusted-hash", f"2047:{read_header(chain / 'archive', 2047)[:32].hex()}"])
    node.start()
    expected = node.require_synced()
    config_text = node.config_path.read_text()
    node.config_path.write_text(re.sub(r"(?m)^node_id = .*", "", config_text))
    set_default_binary(released_binary if HAS_TRIGGER else BINARY)
    if "--one-store" in sys.argv:
        node.kill("s2")
        node.start("s2")
        time.sleep(2)
    elif HAS_TRIGGER:
        node.kill()
        node.extra_flags["c"] = ["--trusted-hashes", chain / "trusted-hashes.json"]
        node.start("c0", "s0", "s1", "w0")
        has_synced = lambda: node.get_status().get("watermark") == 4095
        require(wait_until(lambda: not node.list_status_stores() or has_synced(), 90), "the released build syncs or refuses the stores")
        expected = node.get_status() or expected
        log("exit codes:", {name: node.processes[name].poll() for name in ("c0", "s0", "s1")})
        node.extra_flags["c"] = node.extra_flags["c"] if expected["watermark"] == 4095 else []
    node.kill()
    node.config_path.write_text(config_text)
    set_default_binary(BINARY)
    node.start()
    status = node.wait_for_status(lambda status: status["state"] == "synced" and sum(store["connected"] for store in status["stores"]) == 3, 20)
    log(describe_status(status) if status else send_request(node.get_url("s0", "query") + "/v1/status", timeout_seconds=12))
    return not status or status["content_digest"] != expected["content_digest"] or node.check_ledger("s2", 2000) != "correct"


run_script(check_behavior)
