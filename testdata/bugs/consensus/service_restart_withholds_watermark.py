#!/usr/bin/env python3
"""A restart in a new mount namespace, which the systemd units and containers get at each start, counts as a reboot.

Promise: only a reboot, a remount or an absent member withholds a following node's watermark; other restarts resume.
Trigger: the `sync` of a following node restarts under `unshare --mount` while the endpoint is down. The file system stays mounted.
--no-trigger restarts it in the same namespace. Requires root.
Expected: status with the earlier watermark and the endpoint's error. Actual: 503 for as long as the endpoint is down.
"""
from harness import *


def main() -> bool:
    chain = write_chain(PUBLIC_CHAIN)
    network = start_network(chain, "200ms")
    node = Node("node", *get_source_flags(chain), "--network", network.url)
    watermark = require(node.wait_for_status(lambda status: status["state"] == "synced" and status["watermark"] > 2070, 60),
                        "the node follows")["watermark"]
    node.stop()
    kill_process(network)
    prefix = ["unshare", "--mount"] if HAS_TRIGGER else []
    spawn_process([*prefix, *node.process.args], WORK_DIRECTORY / "node.log")
    status = node.wait_for_status(lambda status: True, 40)
    log(describe_status(status or send_request(node.url + "/v1/status")))
    return not status or status["watermark"] < watermark


run_script(main)
