#!/usr/bin/env python3
"""G6: after an attempted rollback to a released build and a second upgrade, a member is refused as another node's.

The environment variables LEDGERSYNC_PROTOCOL_3_BINARY and LEDGERSYNC_ETCD_BINARY are the paths of the builds of 3652da2 and ad0d03ff.
Each gets the configuration without node_id, and with a count for store_names.
It either refuses the directories or syncs further, while s2 is absent.
--one-store starts only s2 with that build, against the upgraded cluster. --no-trigger never starts it.
"""
from harness import *


def check_rollback(variable: str) -> bool:
    released_binary = require(os.environ.get(variable), f"{variable} is set")
    chain = write_chain(MEDIUM_CHAIN)
    node = StorageCluster(chain, trust_flags=["--trusted-hash", f"2047:{read_header(chain / 'archive', 2047)[:32].hex()}"])
    node.start()
    expected = node.require_synced()
    config_text = node.config_path.read_text()
    if HAS_TRIGGER:
        node.config_path.write_text(re.sub(r"(?m)^store_names = .*", "stores = 3", re.sub(r"(?m)^node_id = .*", "", config_text)))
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
        wait_until(lambda: not node.is_running("c0"), 5)
        expected = node.get_status() or expected
        for name in ("c0", "s0", "s1"):
            log(name, "exit code", node.processes[name].poll(), get_last_lines(node.read_log(name), 1))
            require(node.processes[name].poll() != 2, f"{name} accepts the configuration, and so opens its directory")
        node.extra_flags["c"] = node.extra_flags["c"] if expected["watermark"] == 4095 else []
    node.kill()
    node.config_path.write_text(config_text)
    set_default_binary(BINARY)
    node.start()
    status = node.wait_for_status(lambda status: status["state"] == "synced" and sum(store["connected"] for store in status["stores"]) == 3, 20)
    log(describe_status(status) if status else send_request(node.get_url("s0", "query") + "/v1/status", timeout_seconds=12))
    return not status or status["content_digest"] != expected["content_digest"] or node.check_ledger("s2", 2000) != "correct"


run_script(lambda: any(map(check_rollback, ("LEDGERSYNC_PROTOCOL_3_BINARY", "LEDGERSYNC_ETCD_BINARY"))))
