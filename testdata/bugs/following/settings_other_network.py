#!/usr/bin/env python3
"""`settings set network=URL` accepts an endpoint of another network, and the node does not recover (G4, G7, W8).

The endpoint states its other passphrase in getNetwork, and answers after 100 ms. Two cases, each on a new cluster:
  ahead    The other network has a higher ledger. The operator corrects the setting after 2 s. The node must become
           synced again and keep following.
  behind   The other network has a lower ledger. The operator restarts the coordinator if it has exited, and corrects
           the setting. The node must become synced again.
With --no-trigger the URL is a second endpoint of the right network.
"""
from harness import *


def start_endpoint(network):
    return start_proxy(network.url, lambda request: time.sleep(0.1))


def run_case(name, network, other_ledger_count):
    """Returns True if the node does not recover."""
    cluster = Cluster(name, "--mirror", network.url + "/archive", "--network", network.url).start()
    watermark = cluster.require_synced()["watermark"]
    other = network
    if HAS_TRIGGER:
        other_ledger_count = other_ledger_count(watermark)
        other = start_network(generate_chain(f"{name}-chain", other_ledger_count, seed=9), "5s", name=f"{name}-network")

    def set_network(url):
        exit_code, output = run_command("settings", "set", "--config", cluster.config_path, f"network={url}")
        log(f"{name}: settings set exits {exit_code}:", get_last_lines(output, 1))

    def restart_coordinator():
        coordinator = cluster.processes["coordinator-0"]
        if coordinator.poll() is not None:
            log(f"{name}: the coordinator has exited {coordinator.returncode}:", get_last_lines(coordinator.log_path.read_text(), 1))
            cluster.start("coordinator-0")
            time.sleep(3)

    set_network(start_endpoint(other))
    time.sleep(2)
    restart_coordinator()
    set_network(network.url)
    time.sleep(3)
    log(f"{name}: after the correction:", describe_status(cluster.get_status()))
    # The right network passes every ledger that the other one has shown.
    last_ledger = watermark + 320
    wait_until(lambda: cluster.processes["coordinator-0"].poll() is not None or cluster.get_status().get("watermark", 0) > last_ledger, 40)
    restart_coordinator()
    is_recovered = cluster.wait_for_status(lambda status: status["state"] == "synced" and status["watermark"] > last_ledger, 5)
    log(f"{name}: finally:", describe_status(cluster.get_status()), "; exit code of the coordinator:", cluster.processes["coordinator-0"].poll())
    cluster.kill()
    return not is_recovered


def check():
    network = start_network(generate_chain(ledger_count=1023), "60ms")
    return any([run_case("ahead", network, lambda watermark: (watermark + 200) | 63), run_case("behind", network, lambda watermark: 511)])


run_script(check)
