"""W8, E3, B9: `settings set network=none` turns an unfinished, halted sync into `synced`, and `status --wait` exits 0.

The network is the only source of trust. The mirror lacks one transactions file, so the node halts at ledger 1023 of
over 2047. The operator stops following, and the file returns. Expected: the command is refused, or the node syncs
its anchored ledgers, or status has an error. --no-trigger omits the command.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, close_interval="1s")
    lines = cluster.config_path.read_text().splitlines(keepends=True)
    cluster.config_path.write_text("".join(line for line in lines if not line.startswith("trusted_hashes")))
    path, moved_path = cluster.chain / "archive/transactions/00/00/04/transactions-0000043f.xdr.gz", cluster.directory / "moved"
    path.rename(moved_path)
    cluster.start()
    require(cluster.wait_for_status(lambda status: status["state"] == "halted", 60), "the node halts")
    if HAS_TRIGGER and cluster.run_admin("settings", "set", "network=none").returncode != 0:
        return False
    time.sleep(1)
    moved_path.rename(path)
    is_complete = cluster.wait_for_status(lambda status: status["watermark"] >= 2047, 20)
    status = require(cluster.get_status(), "the node reports a status")
    log(describe_status(status))
    log("status --wait exits", run_binary("status", "--wait", "--timeout", "3s", "--node", cluster.get_url("s0-query")).returncode)
    return not is_complete and not status["errors"]


run_script(main)
