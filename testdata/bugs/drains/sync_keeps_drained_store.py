#!/usr/bin/env python3
"""After `store drain --data DIR store-0`, sync keeps the drained store on its query port, and /readyz is 503 at random (G1, Q9).

The script restarts sync after the drain. With --no-trigger no store is drained.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *


def check_behavior() -> bool:
    flags = get_source_flags(generate_chain())
    node = Node("node", *flags, "--stores", 3)
    require(node.wait_for_status(lambda status: status["state"] == "synced" and len(status["stores"]) == 3), "the node is not synced with 3 stores")
    if HAS_TRIGGER and run_command("store", "drain", "--data", node.directory, "store-0")[0] == 0:
        require(node.wait_for_status(lambda status: len(status["stores"]) == 2), "the drain has not finished")
    node.stop()
    node.start(*flags)
    node.require_synced()
    time.sleep(3)
    with ThreadPoolExecutor(16) as executor:
        failure_count = sum(status_code != 200 for status_code, _ in executor.map(send_request, [node.url + "/readyz"] * 2000))
    log(f"{failure_count} of 2000 requests for /readyz failed;", describe_status(node.get_status()))
    return failure_count > 0


run_script(check_behavior)
