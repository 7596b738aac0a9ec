#!/usr/bin/env python3
"""A follower that catches up over a checkpoint syncs a chain that contradicts the --trusted-hash of that checkpoint.

A following node is stopped below the checkpoint, and restarted with its hash once the network is two checkpoints further.
The mirror lacks the new checkpoints; with MIRROR=current it has them. Expected: sync exits, or its watermark stays below the checkpoint.
With --no-trigger the hash is that of the chain, and the node must sync.
"""
from harness import *

TRUSTED_LEDGER = 639


def get_tip(network_url: str) -> int:
    return int(get_rpc_result(network_url, "getHealth", {})["latestLedger"])


def check_checkpoint_hash() -> bool:
    chain = generate_chain(ledger_count=511)
    network = start_network(chain, "50ms")
    mirror = network.url + "/archive" if os.environ.get("MIRROR") == "current" else chain / "archive"
    flags = ["--mirror", mirror, "--network", network.url, "--trusted-hashes", chain / "trusted-hashes.json"]
    node = Node("node", *flags)
    node.require_synced()
    node.stop()
    require(get_tip(network.url) < TRUSTED_LEDGER, f"the node has stopped above ledger {TRUSTED_LEDGER}")
    require(wait_until(lambda: get_tip(network.url) > TRUSTED_LEDGER + 80, 30), "the network does not advance")
    actual_hash = get_rpc_result(network.url, "getLedgers", {"startLedger": TRUSTED_LEDGER, "pagination": {"limit": 1}})["ledgers"][0]["hash"]
    trusted_hash = "ab" * 32 if HAS_TRIGGER else actual_hash
    node.start(*flags, "--trusted-hash", f"{TRUSTED_LEDGER}:{trusted_hash}")
    wait_until(lambda: node.process.poll() is not None or node.get_status().get("watermark", 0) >= TRUSTED_LEDGER, 20)
    time.sleep(3)
    status = node.get_status()
    log(f"exit code {node.process.poll()}; {describe_status(status)}")
    if status.get("watermark", 0) < TRUSTED_LEDGER:
        require(HAS_TRIGGER, f"the watermark is below {TRUSTED_LEDGER} with the correct hash")
        return False
    served_hash = get_json(f"{node.url}/v1/ledgers/{TRUSTED_LEDGER}")["hash"]
    exit_code, report = run_command("audit", "--node", node.url)
    log(f"ledger {TRUSTED_LEDGER} has the hash {served_hash}, expected {trusted_hash}; audit exits {exit_code} and lists that trusted hash: {trusted_hash in report}")
    return served_hash != trusted_hash


run_script(check_checkpoint_hash)
