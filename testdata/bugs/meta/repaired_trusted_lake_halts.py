"""M5, S5, B9: a node has stitched one ledger as trusted_meta in its last, short segment. The operator corrects the lake and raises the trusted hash.
The stores still have the stitched copy, and the lake has proven meta for every later ledger, so the sync must continue.

With --no-trigger the lake keeps the wrong ledger.
"""
from harness import *

FIRST_TARGET, SECOND_TARGET = 383, 1023


def check():
    chain = generate_skewed_chain(SECOND_TARGET)
    true_lake, lake, data_directory = write_lake(chain), create_directory() / "lake", create_directory() / "data"
    shutil.copytree(true_lake, lake)
    log("wrong ledgers:", run_xdrtool("mutate", lake, 300, 302, "final-balance"))

    def start_lake_node(target):
        return start_node("--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, target), "--engine", "meta", "--meta-source", f"{lake}#trusted=true", directory=data_directory)

    node = start_lake_node(FIRST_TARGET)
    status = node.wait_while_running()
    assert status and any(run["method"] == "trusted_meta" for run in status["provenance"]), node.read_all_logs()
    log(describe_status(status), status["provenance"])
    node.stop()
    if HAS_TRIGGER:
        shutil.copytree(true_lake, lake, dirs_exist_ok=True)
    node = start_lake_node(SECOND_TARGET)
    status = node.wait_while_running(lambda status: status["watermark"] == SECOND_TARGET, 60) or node.get_status()
    log(describe_status(status), status["provenance"], "halt:", status.get("halt"))
    return status["watermark"] == SECOND_TARGET, f"state {status['state']}, watermark {status['watermark']}, expected {SECOND_TARGET}"


run_case(check)
