"""B9, E2, E3, S8: one worker's 404s give a settled halt that blames a healthy mirror, and `status --wait` exits 3.

The proxy of one of four workers answers 404 for transactions files. The other three workers are idle during the halt.
Expected: no settled halt, and exit code 0. With --no-trigger the proxy forwards every file.
"""
from harness import *


def check_halt() -> bool:
    chain = Chain(seed=3, ledgers=8191, accounts=500, zipf=1.1, failed_tx_fraction=0.1, load=[[0, 2], [1, 2]])
    cluster = MirrorCluster([start_good_mirror(chain, 0.03).proxied_url], chain.all_hashes_flags, worker_count=4)
    cluster.set_proxy("w0", lambda handler, path: handler.send_file(None if HAS_TRIGGER and path.startswith("transactions/") else chain.read_file(path)))
    cluster.start()
    command = subprocess.Popen([BINARY, "status", "--wait", "--timeout", "90s", "--node", "http://" + cluster.get_address("s0", "query")], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cleanup.callback(command.kill)
    exit_code = command.wait()
    log(f"status --wait exits {exit_code}:", describe_status(cluster.get_status()))
    require(exit_code in (0, 3), f"the exit code is {exit_code}, expected 0 or 3")
    log("without any repair:", describe_status(cluster.wait_until_synced(60)))
    return exit_code == 3


run_script(check_halt)
