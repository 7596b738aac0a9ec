#!/usr/bin/env python3
"""After an upgrade, the stored removal of one meta source also removes another one on the same host (G4, G6).

LEDGERSYNC_PROTOCOL_3_BINARY is the release 3652da2. Its cluster has the lakes /ledgers and /OldLedgers, and the operator
removes the second by command and from the configuration. With --no-trigger the second is /old, which that release did not hide.
"""
import functools

from harness import *


class FileHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass


def list_meta_sources(status: dict) -> list[str]:
    return [source["url"] for source in status["mirrors"] if source.get("kind") == "meta_source"]


def check_upgrade() -> bool:
    release = os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY")
    require(release, "LEDGERSYNC_PROTOCOL_3_BINARY is not set")
    chain, removed_name = generate_chain(ledger_count=511), "OldLedgers" if HAS_TRIGGER else "old"
    run_checked("sim", "lake", "--data", chain)
    for name in ("ledgers", removed_name):
        (chain / name).symlink_to("lake")
    origin = start_server(functools.partial(FileHandler, directory=chain))
    cluster = Cluster("node", "--engine", "meta", "--mirror", chain / "archive", "--meta-source", f"{origin}/ledgers", binary=release)
    cluster.start("coordinator-0", flags=["--trusted-hash", get_trusted_hash(chain, 255), "--meta-source", f"{origin}/ledgers", "--meta-source", f"{origin}/{removed_name}"])
    cluster.start("store-0", "worker-0").require_synced()
    run_checked("mirror", "remove", "--config", cluster.config_path, f"{origin}/{removed_name}", binary=release)
    require(cluster.wait_for_status(lambda status: list_meta_sources(status) == [f"{origin}/ledgers"], 10), "the release does not list exactly the remaining lake")
    cluster.stop()
    cluster.upgrade()
    cluster.start("coordinator-0", flags=["--trusted-hash", get_trusted_hash(chain, 511)]).start("store-0", "worker-0")
    status = cluster.wait_for_status(lambda status: status["state"] == "halted" or status["watermark"] == 511, 30) or cluster.get_status()
    require(status, "the upgraded node has no status")
    log("meta sources after the upgrade:", list_meta_sources(status), describe_status(status))
    return status["watermark"] != 511


run_script(check_upgrade)
