"""`sim generate` must give the same files after a kill and a second run (E8). Without the trigger the first run ends by itself."""
from common import *


def main(is_triggered):
    CHAIN.update(ledgers=511)
    cluster = Cluster()
    for attempt in range(40):
        output_directory = cluster.directory / f"output-{attempt}"
        arguments = ["sim", "generate", "--scenario", cluster.directory / "scenario.json", "--output", output_directory]
        cluster.spawn_process("generator", arguments)
        wait_until(lambda: not cluster.is_running("generator") or is_triggered and any(output_directory.rglob("*.tmp")), 30, interval=0)
        cluster.kill_nodes("generator")
        result = cluster.run_command(*arguments)
        if (leftovers := list(output_directory.rglob("*.tmp"))) or result.returncode:
            log_message("the second run exits", result.returncode, result.stderr[-200:], "and leaves", leftovers)
            return True
    return False


run_script(main)
