#!/usr/bin/env python3
"""/v1/clone/segments serves ledgers above the watermark, and `backup` stores them.

Two stores, two replicas, synced to ledger 127. store-1 stops, so the watermark cannot advance, and the node gets a trusted hash of ledger 1023.
Expected: a range that ends above the watermark gets 409 not_synced, as at /v1/clone/digests. With --no-trigger: store-1 keeps running.
"""
from harness import *


def check():
    chain = generate_chain(ledger_count=1023)
    node = Cluster("node", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 127), "--replicas", 3, store_count=3).start()
    node.require_synced()
    node.stop("coordinator-0", "worker-0", "worker-1")
    node.start("coordinator-0", flags=["--trusted-hashes", chain / "trusted-hashes.json"])
    require(node.wait_for_status(lambda status: status["target"] == 1023), "the target is not 1023")
    if HAS_TRIGGER:
        node.stop("store-1")
    node.start("worker-0", "worker-1")
    wait_until(lambda: any(last == 255 for _, last in list_segment_ranges(node.directory / "store-0")), 30)
    time.sleep(2)
    log(list_segment_ranges(node.directory / "store-0"), describe_status(node.get_status()))
    replies = {path: send_request(node.url + path) for path in ("/v1/clone/segments?from=1&to=255", "/v1/clone/segments?from=1&to=127", "/v1/clone/digests?from=1&to=255", "/v1/ledgers/255")}
    watermark = node.get_status()["watermark"]
    log("watermark", watermark, {path: (status_code, len(body)) for path, (status_code, body) in replies.items()})
    exit_code, output = run_command("backup", "--node", node.url, "--output", WORK_DIRECTORY / "backup")
    log(f"backup: exit code {exit_code}, segments", sorted(path.name for path in (WORK_DIRECTORY / "backup").rglob("*.segment")))
    return watermark < 255 and replies["/v1/clone/segments?from=1&to=255"][0] == 200


run_script(check)
