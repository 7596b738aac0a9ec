#!/usr/bin/env python3
"""`provenance` in status and in the audit report ends below the watermark while a lost segment is repaired.

The last, unfinished segment is lost. With --lost-catalog the catalog and the second segment are lost instead.
The mirror lacks their transactions, so the repair lasts. Expected: `provenance` still lists the ledgers up to the
watermark, apart from those that were lost together with the catalog. With --no-trigger nothing is lost.
"""
from harness import *


def check_provenance() -> tuple[bool, str]:
    chain, is_catalog_lost = generate_skewed_chain(383), "--lost-catalog" in sys.argv
    node = start_node("--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 319), "--segment-ledgers", 128)
    assert node.wait_while_running(), describe_status(node.get_status())
    node.stop()
    shutil.rmtree(chain / "archive" / "transactions")
    expected = [(1, 319)]
    if HAS_TRIGGER:
        sorted(path for path in node.directory.glob("*/segments/**/*") if path.is_file())[1 if is_catalog_lost else -1].unlink()
    if HAS_TRIGGER and is_catalog_lost:
        shutil.rmtree(next(path for path in node.directory.glob("coordinator*") if path.is_dir()))
        expected = [(1, 127), (256, 319)]
    node.start_again()
    status = node.wait_while_running(lambda status: status["watermark"] == 319 and bool(status["unavailable_ranges"]) == HAS_TRIGGER)
    assert status, describe_status(node.get_status())
    actual = [[(run["range"]["first"], run["range"]["last"]) for run in reply["provenance"]] for reply in (status, json.loads(send_request(node.url + "/v1/audit")[1]))]
    return actual == [expected, expected], f"expected {expected}, actual {actual[0]} in status and {actual[1]} in the audit report"


run_case(check_provenance)
