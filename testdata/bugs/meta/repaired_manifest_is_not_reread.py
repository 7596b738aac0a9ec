"""S5, B8: a lake's .config.json has a wrong digit, so the sync halts. Once the file is repaired, the sync must resume within seconds.

With --no-trigger an object is wrong and repaired instead.
"""
from harness import *


def check():
    chain = generate_skewed_chain()
    lake = write_lake(chain)
    path = lake / ".config.json" if HAS_TRIGGER else next(lake.rglob("*--0-63.xdr.zst"))
    content = path.read_bytes()
    path.write_bytes(content.replace(b'"ledgersPerBatch": 64', b'"ledgersPerBatch": 65') if HAS_TRIGGER else content[:-10])
    node = start_node("--mirror", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json", "--engine", "meta", "--meta-source", lake)
    status = node.wait_while_running(lambda status: status["state"] == "halted")
    assert status, node.read_all_logs()
    log(describe_status(status)[:300])
    path.write_bytes(content)
    repair_time = time.monotonic()
    status = node.wait_while_running(timeout_seconds=60) or node.get_status()
    return status["state"] == "synced", f"{time.monotonic() - repair_time:.0f} s after the repair: " + describe_status(status)[:300]


run_case(check)
