"""A catalog that 3652da2 left with another network's endpoint recovers after the upgrade, with at most `settings set network=URL`."""
import sys
from harness import *

OLD = os.environ["LEDGERSYNC_PROTOCOL_3_BINARY"]


def run_case(name, network, get_count):
    cluster = Cluster(name, "--mirror", network.url + "/archive", "--network", network.url, binary=OLD).start()
    watermark = cluster.require_synced()["watermark"]
    other = start_network(generate_chain(f"{name}-chain", get_count(watermark), seed=9), "5s", name=f"{name}-network")
    run_command("settings", "set", "--config", cluster.config_path, f"network={other.url}", binary=OLD)
    time.sleep(2)
    if name == "ahead":
        run_command("settings", "set", "--config", cluster.config_path, f"network={network.url}", binary=OLD)
    log(name, "before the upgrade:", describe_status(cluster.get_status()), cluster.processes["coordinator-0"].poll())
    cluster.kill()
    cluster.upgrade()
    cluster.start()
    time.sleep(4)
    log(name, "after the upgrade:", describe_status(cluster.get_status()))
    if name == "behind":
        log(run_command("settings", "set", "--config", cluster.config_path, f"network={network.url}"))
    status = cluster.wait_for_status(lambda status: status["state"] == "synced" and status["watermark"] > watermark + 100, 30)
    log(name, "finally:", describe_status(cluster.get_status()))
    cluster.kill()
    return not status


def check():
    network = start_network(generate_chain(ledger_count=1023), "60ms")
    return any([run_case("ahead", network, lambda watermark: (watermark + 2000) | 63), run_case("behind", network, lambda watermark: 511)])


run_script(check)
