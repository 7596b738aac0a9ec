"""`sim generate` must give the same files after a kill and a second run (E8). Without the trigger the first run ends by itself."""
from harness import *


def main():
    PUBLIC_CHAIN.update(ledgers=511)
    cluster = NetworkCluster()
    for attempt in range(40):
        output_directory = cluster.directory / f"output-{attempt}"
        arguments = ["sim", "generate", "--scenario", cluster.directory / "chain.json", "--output", output_directory]
        cluster.spawn("generator", arguments)
        wait_until(lambda: not cluster.is_running("generator") or HAS_TRIGGER and any(output_directory.rglob("*.tmp")), 30, interval_seconds=0)
        cluster.kill("generator")
        result = run_binary(*arguments)
        if (leftovers := list(output_directory.rglob("*.tmp"))) or result.returncode:
            log("the second run exits", result.returncode, result.stderr[-200:], "and leaves", leftovers)
            return True
    return False


run_script(main)
