"""S8, G4: an endpoint of another chain, or a dead one, is in neither status nor the log while another endpoint answers.

docs/operations.md says that an endpoint of another chain is an error in status. --no-trigger makes it the only endpoint.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, close_interval="1s")
    PUBLIC_CHAIN["seed"] += 1  # The passphrase depends on the seed.
    other_url = NetworkCluster(coordinator_count=1, store_count=1, close_interval="1s").get_url("network")
    cluster.start()
    cluster.require_synced()
    urls = [cluster.get_url("network"), other_url] if HAS_TRIGGER else [other_url]
    require(cluster.run_admin("settings", "set", "--no-check", *(f"network={url}" for url in urls)).returncode == 0, "the setting is accepted")
    is_reported = cluster.wait_for_status(lambda status: other_url in json.dumps(status["errors"]), 30)
    log("in the coordinator's log:", other_url in (cluster.directory / "c0.log").read_text(), describe_status(cluster.get_status()))
    return not is_reported


run_script(main)
