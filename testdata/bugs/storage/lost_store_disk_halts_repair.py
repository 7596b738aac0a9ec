"""The only store of `sync` loses its disk. The next run must replay every ledger from the unchanged mirror (G1, M5, K1).

Without the trigger the watermark is the last ledger of a segment. With the argument `follow`, the node also follows a network.
With `rollback`, the store's directory is replaced by a copy from ledger 255.
"""
from harness import *


def main():
    PUBLIC_CHAIN.update(ledgers=703 if HAS_TRIGGER else 767, upgrades=[[0, 19]])
    cluster = NetworkCluster(close_interval="follow" in sys.argv and "1s")
    arguments = ["sync", "--data", cluster.directory / "node", "--mirror", cluster.get_url("mirror"), "--workers", 2, "--listen", cluster.get_address("node-query")]
    if "rollback" in sys.argv:
        hashes = dict(json.loads((cluster.chain / "trusted-hashes.json").read_text()))
        run_binary(*arguments, "--trusted-hash", f"255:{hashes[255]}", "--exit-when-synced", check=True)
        cluster.save_disks("node/store-0")
    arguments += ["--trusted-hashes", cluster.chain / "trusted-hashes.json"]
    if "follow" in sys.argv:
        arguments += ["--network", cluster.get_url("network")]
    cluster.spawn("node", arguments)
    path = f"/v1/ledgers/{cluster.require_synced(30, 'node')['watermark']}"
    expected = cluster.query_store("node", path)
    time.sleep(1)
    cluster.send_signal(signal.SIGTERM, "node")
    cluster.processes["node"].wait()
    (cluster.restore_disks if "rollback" in sys.argv else cluster.wipe_disks)("node/store-0")
    cluster.spawn("node", arguments)
    is_repaired = wait_until(lambda: cluster.query_store("node", path) == expected, float(os.environ.get("REPAIR_TIMEOUT", 25)))
    log(describe_status(cluster.get_status("node")))
    return not is_repaired


run_script(main)
