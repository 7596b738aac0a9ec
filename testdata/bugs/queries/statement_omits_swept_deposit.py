#!/usr/bin/env python3
"""A statement omits both contract transfers of a call that pays an account and takes the same amount from it, unless the call names the account.

In ledger 100 a contract pays 500 USD to muxed ID 7 of an account, and then sweeps them with transfer_from.
Expected: the whole statement has the two rows that the statement of that asset has. With --no-trigger: the account is an argument of the call.
"""
import csv
import io

from harness import *


def check():
    directory, manifest = extract_fixture("pass-through" if HAS_TRIGGER else "named-pass-through")
    node = Node("node", "--mirror", directory / "archive", "--meta-source", directory / "lake", "--trusted-hash", manifest["trusted_hashes"]["127"])
    log("provenance:", [entry["method"] for entry in node.require_synced()["provenance"]])

    def list_transfers(*arguments):
        rows = csv.DictReader(io.StringIO(run_checked("statement", "--node", node.url, *arguments).lstrip("\ufeff")))
        return [row["amount"] for row in rows if row["type"] == "contract_transfer"]

    expected, actual = list_transfers(manifest["account"], "--asset", manifest["asset"]), list_transfers(manifest["account"])
    require(len(expected) == 2, f"the statement of the asset has the transfers {expected}, expected 2")
    log(f"contract_transfer rows: with --asset {expected}, of the muxed address {list_transfers(manifest['muxed_account'])}, of the whole statement {actual}")
    return actual != expected


run_script(check)
