#!/usr/bin/env python3
"""A node stitches a fork below a correct trusted hash, if its endpoint is on that fork and anchors a later ledger of the same checkpoint.

The fork starts near ledger 1024, and the trusted hash is of ledger 2030. One mirror has the fork, and one the chain.
Expected: no ledger of the fork is served, and the node syncs once the endpoint is corrected.
With --no-trigger the endpoint is on the chain from the start. TRUSTED_LEDGER selects another ledger.
"""
from harness import *

TRUSTED_LEDGER, COMPARED_LEDGER = int(os.environ.get("TRUSTED_LEDGER", 2030)), 1200


def start_fork_mirror(chain: Path) -> tuple[str, str]:
    """Returns the URL of a mirror with a fork of chain, and the trusted hash of its last ledger."""
    scenario_path, address, copy = WORK_DIRECTORY / "fork.json", f"127.0.0.1:{allocate_port()}", WORK_DIRECTORY / "fork"
    scenario_path.write_text(json.dumps({**json.loads((WORK_DIRECTORY / "chain.json").read_text()), "mirrors": [{"fork_from": 0.5}]}))
    start_process("mirror", "sim", "mirror", "--data", chain, "--listen", address, "--scenario", scenario_path, "--fork-data", WORK_DIRECTORY / "forks")
    header_path = get_checkpoint_path("ledger", 2047)
    require(wait_until(lambda: send_request(f"http://{address}/{header_path}")[0] == 200, 30), "the fork's mirror does not answer")
    (copy / "archive" / header_path).parent.mkdir(parents=True)
    (copy / "archive" / header_path).write_bytes(send_request(f"http://{address}/{header_path}")[1])
    return f"http://{address}", get_trusted_hash(copy, 2047)


def check_stitched_ledgers() -> bool:
    chain = generate_chain()
    fork_url, fork_hash = start_fork_mirror(chain)
    fork_endpoint, endpoint = Node("fork-endpoint", "--mirror", fork_url, "--trusted-hash", fork_hash), Node("endpoint", *get_source_flags(chain))
    fork_endpoint.require_synced()
    endpoint.require_synced()
    flags = ["--segment-ledgers", 256, "--mirror", fork_url, "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, TRUSTED_LEDGER)]
    node = Cluster("node", *flags, "--network", (fork_endpoint if HAS_TRIGGER else endpoint).url + "/rpc").start()
    time.sleep(12)
    log(describe_status(node.get_status()))
    expected_hash = get_trusted_hash(chain, COMPARED_LEDGER).partition(":")[2]
    actual_hash = get_json(f"{node.url}/v1/ledgers/{COMPARED_LEDGER}").get("hash")
    log(f"ledger {COMPARED_LEDGER} has the hash {actual_hash}, expected {expected_hash} or a refusal")
    log("settings set:", run_command("settings", "set", f"network={endpoint.url}/rpc", "--config", node.config_path))
    is_synced = node.wait_until_synced(10)
    log(describe_status(node.get_status()))
    if actual_hash not in (None, expected_hash):
        return True
    require(is_synced, "the node is not synced with the correct endpoint")
    return False


run_script(check_stitched_ledgers)
