"""S5: a meta source that `mirror add --no-check` restores ends the halt only after up to a minute.

A node with --engine meta halts at a header file whose ledgers the lake lacks too. The operator removes the lake, both files return,
and the operator restores the lake as status advises. With --no-trigger the lake is restored before the header file returns.
"""
from harness import *


def check_resumption() -> tuple[bool, str]:
    chain = generate_skewed_chain(1023)
    lake, path = write_lake(chain), chain / "archive/ledger/00/00/02/ledger-0000023f.xdr.gz"
    batch = next(lake.rglob("*--512-575.*"))
    path.rename(chain / "moved")
    batch.rename(chain / "moved-batch")
    node = start_node("--mirror", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json", "--engine", "meta", "--meta-source", lake)
    assert node.wait_while_running(lambda status: status["state"] == "halted", 30)
    run_checked("mirror", "remove", lake, "--data", node.directory)
    (chain / "moved-batch").rename(batch)
    if HAS_TRIGGER:
        shutil.copy(chain / "moved", path)
        assert node.wait_while_running(lambda status: (status.get("halt") or {}).get("cause") == "unsupported", 30)
    run_checked("mirror", "add", "--no-check", lake, "--data", node.directory)
    (chain / "moved").rename(path)
    return node.wait_while_running(timeout_seconds=30) is not None, describe_status(node.get_status())


run_case(check_resumption)
