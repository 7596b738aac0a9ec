#!/usr/bin/env python3
"""A lost segment is never repaired if its checkpoint came from two lakes that differ in an unproven value of each ledger.

Both lakes are unchanged and reachable. Expected: ledger 100 is served again. With --no-trigger the lakes are equal.
"""
from harness import *


def check_repair() -> tuple[bool, str]:
    chain, hashes = extract_chain("two-lakes")
    shutil.copytree(chain / ("lake-b" if HAS_TRIGGER else "lake-a"), chain / "second")
    node = start_node("--mirror", chain / "archive", "--meta-source", chain / "lake-a", "--meta-source", chain / "second", "--trusted-hash", hashes["127"], "--segment-ledgers", 64)
    assert node.wait_while_running(), describe_status(node.get_status())
    expected = send_request(node.url + "/v1/ledgers/100")
    node.stop()
    segments = sorted(path for path in node.directory.glob("*/segments/**/*") if path.is_file())
    assert expected[0] == 200 and len(segments) == 2, segments
    segments[-1].unlink()
    node.start_again()
    status = node.wait_while_running(lambda _: send_request(node.url + "/v1/ledgers/100") == expected, 55)
    return status is not None, f"ledger 100 has HTTP status {send_request(node.url + '/v1/ledgers/100')[0]}; " + describe_status(node.get_status())


run_case(check_repair)
