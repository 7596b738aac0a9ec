#!/usr/bin/env python3
"""While the watermark is withheld, `settings set network=...` and `settings apply` fail, although they are the way to end that.

Promise: while the watermark is withheld, "Commands work", and `settings set network=none` accepts a lower one (docs/availability.md).
Trigger: a following node starts on copies of its directories, and its endpoint is gone. --no-trigger keeps the original directories.
Expected: each command exits 0. Actual: each exits 1 with "the watermark is withheld".
"""
from harness import *


def main() -> list[str]:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1, close_interval="200ms")
    cluster.start().require_synced()
    advance_watermark(cluster, 5)
    cluster.kill()
    if HAS_TRIGGER:
        cluster.save_disks("c0", "s0")
        cluster.restore_disks("c0", "s0")
    replacement_url = start_rpc_proxy(lambda request, call: forward_call(cluster.get_url("new-network"), call))
    arguments = [cluster.get_address("new-network") if part == cluster.get_address("network") else part
                 for part in cluster.processes["network"].args[1:]]
    cluster.kill("network")
    cluster.spawn("new-network", arguments)
    cluster.start()
    require_within(lambda: cluster.run_admin("settings", "set", "store_timeout=77s").returncode == 0, "the node accepts a command")
    cluster.config_path.write_text(cluster.config_path.read_text().replace(cluster.get_url("network"), replacement_url))
    commands = (["set", f"network={replacement_url}"], ["apply"], ["set", "network=none"])
    violations = [f"settings {' '.join(command)} fails" for command in commands if cluster.run_admin("settings", *command).returncode != 0]
    if violations:  # For the log only.
        cluster.run_admin("settings", "set", "--no-check", "network=none")
        log(describe_status(cluster.wait_for_status(lambda status: True, 10)))
    return violations


run_script(main)
