"""G4, S5: `mirror add URL` exits 0 but keeps a revoked key, so a node whose mirror has become public stays halted.

The node halts because its only mirror refuses the stored key. The operator removes the key from the configuration,
restarts the coordinator, and runs `mirror add URL` as status advises. --no-trigger replaces the key by another one.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1)
    mirror = KeyedMirror(cluster.chain / "archive", "key=old")
    template = cluster.config_path.read_text()
    cluster.config_path.write_text(template.replace(cluster.get_url("mirror"), mirror.url + "?key=old"))
    cluster.extra_flags["c"] = ["--transient-timeout", "3s"]
    cluster.start("c0", "s0")
    require(cluster.wait_for_status(lambda status: status["state"] == "syncing" or status["stores"], 30), "the node starts")
    time.sleep(2)
    mirror.expected_query = "" if HAS_TRIGGER else "key=new"
    corrected_url = mirror.url if HAS_TRIGGER else mirror.url + "?key=new"
    cluster.kill("c0")
    cluster.config_path.write_text(template.replace(cluster.get_url("mirror"), corrected_url))
    cluster.start()
    log(describe_status(require(cluster.wait_for_status(lambda status: status["state"] == "halted", 60), "the revoked key halts the node")))
    cluster.run_admin("mirror", "add", corrected_url)
    is_synced = cluster.wait_for_status(lambda status: status["state"] == "synced", 30)
    log(describe_status(cluster.get_status()))
    if not is_synced:
        cluster.run_admin("mirror", "remove", mirror.url)
    return not is_synced


run_script(main)
