#!/usr/bin/env python3
"""`store drain` during a store's restart prints "The store is draining", copies nothing, and the store then says that it may be stopped.

Three stores, one replica, and a mirror that has since gone. store-2 restarts, and the drain arrives in the second in which it is away.
The script then does what the command printed: it stops the store once status no longer lists it.
Expected: the drain is refused, or says that ledgers are lost, or every ledger is still served. With --no-trigger: the drain arrives after the restart.
"""
from harness import *


def check():
    chain = generate_chain(ledger_count=2047)
    node = Cluster("node", *get_source_flags(chain), "--replicas", 1, "--segment-ledgers", 128, store_count=3).start()
    node.require_synced()
    time.sleep(2)
    held_ranges = list_segment_ranges(node.directory / "store-2")
    require(held_ranges, "store-2 has no segment")
    (chain / "archive").rename(chain / "removed-archive")

    def get_store():
        status = node.wait_for_status(lambda status: True)
        require(status, "no status")
        return next((store for store in status["stores"] if store["name"] == "store-2"), None)

    node.stop("store-2")
    require(wait_until(lambda: not get_store()["connected"], 20), "store-2 stays connected")
    if not HAS_TRIGGER:
        node.start("store-2")
        require(wait_until(lambda: get_store()["connected"], 20), "store-2 does not connect")
    exit_code, output = run_command("store", "drain", "--config", node.config_path, "store-2")
    log(f"store drain: exit code {exit_code}: {output.strip()}")
    if HAS_TRIGGER:
        node.start("store-2")
    if exit_code != 0 or "is draining" not in output:
        return False
    require(wait_until(lambda: get_store() is None, 60), "status still lists store-2")
    time.sleep(10)
    log("store-2 is running, and status lists it:", get_store() is not None, "; its log:", [line for line in node.processes["store-2"].log_path.read_text().splitlines() if "drained" in line][:1])
    node.stop("store-2")
    failures = [(first, status_code) for first, _ in held_ranges if (status_code := send_request(f"{node.url}/v1/ledgers/{first}")[0]) != 200]
    log(f"{len(failures)} of the {len(held_ranges)} segments of store-2 are not served: {failures[:3]};", describe_status(node.get_status()))
    return bool(failures)


run_script(check)
