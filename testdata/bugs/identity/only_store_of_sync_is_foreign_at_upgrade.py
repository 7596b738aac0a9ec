#!/usr/bin/env python3
"""B2, D7: at the upgrade, sync with one store adopts another node's directory whose chain forks above the watermark and every trusted hash.

The environment variable LEDGERSYNC_PROTOCOL_3_BINARY is the path of the build of 3652da2.
--no-trigger keeps the node's own directory.
"""
from harness import *


def check_behavior() -> bool:
    earlier_binary = require(os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY"), "LEDGERSYNC_PROTOCOL_3_BINARY is not set")
    chain = write_chain(MEDIUM_CHAIN)
    fork, node = sync_fork_node(chain, MEDIUM_CHAIN, 1023), StorageCluster(chain)
    fork.start_mirror()
    fork.start()
    fork_hash = fork.require_synced()["header_hash"]
    fork.kill()

    def list_arguments(cluster, trusted_hash):
        return ["sync", "--data", cluster.directory / "data", "--stores", "1", "--workers", "1", "--trusted-hash", trusted_hash,
                "--mirror", "http://" + cluster.get_address("mirror"), "--listen", cluster.get_address("sync", "query")]

    own_arguments = list_arguments(node, f"63:{read_header(chain / 'archive', 63)[:32].hex()}")
    for arguments in (list_arguments(fork, f"1023:{fork_hash}"), own_arguments):
        subprocess.run([earlier_binary, *arguments, "--exit-when-synced"], check=True, capture_output=True, timeout=60)
    if HAS_TRIGGER:
        shutil.rmtree(node.directory / "data/store-0")
        shutil.copytree(fork.directory / "data/store-0", node.directory / "data/store-0")
    node.spawn("sync", own_arguments)
    log_path = node.directory / "sync.log"
    require(wait_until(lambda: node.get_status("sync") or "another node" in log_path.read_text(), 30), "sync has neither a status nor refused the store")
    result = node.check_ledger("sync", 900)
    log("GET /v1/ledgers/900:", result, log_path.read_text()[-500:])
    node.stop("sync")
    return result == "wrong"


run_script(check_behavior)
