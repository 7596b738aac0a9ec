"""G4, G7, B6: when `sync` restarts its killed coordinator, acknowledged `mirror add` and `mirror remove` commands are undone.

The operator rotates the key of one mirror and removes the other, which then refuses requests. The coordinator child
is killed; `sync` itself keeps running. A deleted segment is then never repaired. --no-trigger kills no process.
"""
from harness import *


def find_coordinator(parent_id: int) -> int:
    for path in Path(f"/proc/{parent_id}/task").glob("*/children"):
        for child_id in path.read_text().split():
            if Path(f"/proc/{child_id}/cmdline").read_bytes().split(b"\0")[1:2] == [b"coordinator"]:
                return int(child_id)
    raise ScriptError(f"process {parent_id} has no coordinator child")


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1)
    keyed, removed = KeyedMirror(cluster.chain / "archive", "key=old"), KeyedMirror(cluster.chain / "archive", "")
    data_directory = cluster.directory / "node"
    cluster.spawn("s0", ["sync", "--data", data_directory, "--workers", 2, "--stores", 1, "--listen", cluster.get_address("s0-query"),
                                 "--mirror", keyed.url + "?key=old", "--mirror", removed.url, "--trusted-hashes", cluster.chain / "trusted-hashes.json"])
    epoch = cluster.require_synced()["epoch"]
    keyed.expected_query = "key=new"
    run_binary("mirror", "add", keyed.url + "?key=new", "--data", data_directory, check=True)
    run_binary("mirror", "remove", removed.url, "--data", data_directory, check=True)
    removed.expected_query = "decommissioned"
    if HAS_TRIGGER:
        os.kill(find_coordinator(cluster.processes["s0"].pid), signal.SIGKILL)
        require(cluster.wait_for_status(lambda status: status["epoch"] > epoch, 30), "sync restarts the coordinator")
    urls = [mirror["url"].rstrip("/") for mirror in cluster.require_synced()["mirrors"]]
    log("status lists the removed mirror:", removed.url in urls)
    min(data_directory.glob("**/segments/*.segment")).unlink()
    run_binary("verify", "--node", cluster.get_url("s0-query"))
    is_repaired = wait_until(lambda: cluster.query_store("s0", "/v1/ledgers/5")[0] == 200, 25)
    log(f"repaired: {bool(is_repaired)}; requests with the revoked key: {keyed.refusal_count}; to the removed mirror: {removed.refusal_count}")
    log(describe_status(cluster.get_status()))
    return removed.url in urls or not is_repaired


run_script(main)
