#!/usr/bin/env python3
"""A lost segment is never repaired if two differing lakes each lacked every second ledger of its checkpoint during the sync.

Both lakes are complete during the repair. Expected: ledger 100 is served again. With --no-trigger the lakes are equal.
--keep-gaps leaves the lakes incomplete. --short-segment loses a segment that does not complete its aligned range.
"""
from harness import *


def check_repair(is_catalog_lost: bool = False) -> tuple[bool, str]:
    chain, hashes = extract_chain("two-lakes")
    originals = {chain / "first": chain / "lake-a", chain / "second": chain / ("lake-b" if HAS_TRIGGER else "lake-a")}
    for parity, (lake, original) in enumerate(originals.items()):
        shutil.copytree(original, lake, ignore=shutil.ignore_patterns(*(f"*--{ledger}.xdr.zst" for ledger in range(64 + parity, 128, 2))))
    node = start_node("--mirror", chain / "archive", "--meta-source", chain / "first", "--meta-source", chain / "second", "--trusted-hash", hashes["127"],
                "--segment-ledgers", 256 if "--short-segment" in sys.argv else 64)
    assert node.wait_while_running(), describe_status(node.get_status())
    expected = send_request(node.url + "/v1/ledgers/100")
    assert expected[0] == 200, expected
    node.stop()
    max(path for path in node.directory.glob("*/segments/**/*") if path.is_file()).unlink()
    if is_catalog_lost:
        shutil.rmtree(next(path for path in node.directory.glob("coordinator*") if path.is_dir()))
    if "--keep-gaps" not in sys.argv:
        for lake, original in originals.items():
            shutil.copytree(original, lake, dirs_exist_ok=True)
    node.start_again()
    status = node.wait_while_running(lambda _: send_request(node.url + "/v1/ledgers/100") == expected, 40)
    return status is not None, f"ledger 100 has HTTP status {send_request(node.url + '/v1/ledgers/100')[0]}; " + describe_status(node.get_status())


if __name__ == "__main__":
    run_case(check_repair)
