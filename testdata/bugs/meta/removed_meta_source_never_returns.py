"""S5, G4 ("sync applies its flags"): the operator removes a wrong lake with `mirror remove`, repairs it, and runs `sync` with that --meta-source again. The sync must finish.

With --no-trigger the lake is repaired without being removed.
"""
from harness import *


def check():
    chain = generate_skewed_chain()
    true_lake, lake, data_directory = write_lake(chain), create_directory() / "lake", create_directory() / "data"
    shutil.copytree(true_lake, lake)
    run_xdrtool("mutate", lake, 100, 110, "final-balance")
    flags = ("--mirror", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json", "--engine", "meta", "--meta-source", lake)
    node = start_node(*flags, directory=data_directory)
    assert node.wait_while_running(lambda status: status["state"] == "halted"), node.read_all_logs()
    if HAS_TRIGGER:
        log("mirror remove:", run_checked("mirror", "remove", "--data", data_directory, lake).strip())
    node.stop()
    shutil.copytree(true_lake, lake, dirs_exist_ok=True)
    node = start_node(*flags, directory=data_directory)
    status = node.wait_while_running(timeout_seconds=20)
    if not status and node.process.poll() is None:
        log("mirror add:", run_command("mirror", "add", "--data", data_directory, lake, timeout_seconds=120))
        status = node.wait_while_running(timeout_seconds=20) or node.get_status()
    if not status:
        return False, f"sync exited with {node.process.poll()}: {node.read_log()[-400:]}"
    return status["state"] == "synced", describe_status(status) + f"; sources {[source['url'].rpartition('/')[2] for source in status['mirrors']]}"


run_case(check)
