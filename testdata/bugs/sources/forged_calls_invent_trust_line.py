"""docs/engines.md: "which operation creates or removes an entry" is proven, and unproven values "appear only in the raw meta".

Trigger: a node with default settings reads a data lake that is not trusted. Two calls of one ledger have a trust line without a
balance in their read-write footprints. The lake has them create and remove one that does not exist, and remove and create one
that does. The chain is that of fixture/transient_line.go. With --no-trigger the lake is unchanged.

Expected: the node refuses that meta, or its replies equal those of a node with the true lake.
Actual: the ledgers are stitched as proven_meta, and the statement has an asset that the account has never held.
"""
from sources_common import *


def check() -> list[str]:
    subprocess.run(["tar", "-xzf", Path(__file__).parent / "fixture/transient-line.tar.gz", "-C", WORK_DIRECTORY], check=True)
    chain = WORK_DIRECTORY / "transient-line"
    manifest = json.loads((chain / "manifest.json").read_text())
    flags = ["--mirror", chain / "archive", "--trusted-hash", manifest["trusted_hashes"]["63"]]
    reference, node = (start_final_node(*flags, "--meta-source", chain / lake) for lake in ("lake", "forged-lake" if HAS_TRIGGER else "lake"))
    require(reference.status["state"] == "synced", f"the reference node syncs: {describe_status(reference.status)}")
    log(describe_status(node.status), node.status["provenance"])
    violations = []
    for account in manifest["ledgers"] if node.status["state"] == "synced" else []:
        for suffix in ("", "/transactions", "/statement?from=10&to=63"):
            path = f"/v1/accounts/{account}{suffix}"
            expected, actual = read_pages(reference.url + path), read_pages(node.url + path)
            require(isinstance(expected, dict), f"GET {path} succeeds: {expected}")
            if actual != expected:
                rows = actual if isinstance(actual, tuple) else [row for row in actual.get("movements", [actual]) if row not in expected.get("movements", [])]
                violations.append(f"GET {path}: the true reply lacks {rows}")
    return violations


run_script(check)
