#!/usr/bin/env python3
"""K40: a lost segment is never repaired if two differing lakes alternated within its checkpoint, and 3652da2 stitched it.

LEDGERSYNC_PROTOCOL_3_BINARY is a build of 3652da2. Both lakes are complete during the repair, so they have every stitched ledger.
Expected: ledger 100 is served again. With --no-trigger this release stitches the segment.
"""
from harness import *


def check_repair() -> tuple[bool, str]:
    chain, hashes = extract_chain("two-lakes")
    originals = {chain / "first": chain / "lake-a", chain / "second": chain / "lake-b"}
    for parity, (lake, original) in enumerate(originals.items()):
        shutil.copytree(original, lake, ignore=shutil.ignore_patterns(*(f"*--{ledger}.xdr.zst" for ledger in range(64 + parity, 128, 2))))
    node = start_node("--mirror", chain / "archive", "--meta-source", chain / "first", "--meta-source", chain / "second",
                      "--trusted-hash", hashes["127"], "--segment-ledgers", 64,
                      binary=os.environ["LEDGERSYNC_PROTOCOL_3_BINARY"] if HAS_TRIGGER else BINARY)
    node.require_synced()
    node.stop()
    node.start_again()
    node.require_synced()
    expected = require_json(node.url + "/v1/ledgers/100")
    node.stop()
    max(node.directory.glob("*/segments/*.segment")).unlink()
    for lake, original in originals.items():
        shutil.copytree(original, lake, dirs_exist_ok=True)
    node.start_again()
    status = node.wait_while_running(lambda _: get_json(node.url + "/v1/ledgers/100") == expected, 40)
    return status is not None, describe_status(node.get_status())


run_case(check_repair)
