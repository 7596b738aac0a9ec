"""S1, S5: without results files, one missing header file keeps a new node from replaying any range.

The mirror has no results/, only the tip's hash is trusted, and the header file of ledger 3000 is missing.
Expected: the node halts, and commits the anchored ledgers above that file. With --no-trigger the mirror has results/.
"""
from harness import *


def check_progress() -> bool:
    chain = Chain(seed=3, ledgers=8191, accounts=100, zipf=1.1, failed_tx_fraction=0.1, load=[[0, 1], [1, 1]])

    def serve_file(handler: MirrorHandler, path: str) -> None:
        is_missing = HAS_TRIGGER and path.startswith("results/") or path == get_checkpoint_path("ledger", 3000)
        handler.send_file(None if is_missing else chain.read_file(path))

    cluster = MirrorCluster([Mirror(serve_file)], chain.tip_hash_flags).start()
    has_progress = cluster.wait_for_status(lambda status: status["progress"]["ledgers_committed"] > 4000, 30)
    status = cluster.get_status()
    require(status, "the node reports no status")
    log(f"{status['progress']['ledgers_committed']} ledgers are committed:", describe_status(status))
    return not has_progress


run_script(check_progress)
