"""docs/engines.md: from protocol 8 "the sponsors of new entries" are proven, and other unproven values "appear only in the raw meta".

Trigger: a node with --engine meta reads a data lake that is not trusted. At protocols 8 to 13, in a transaction that has an
AllowTrust, the lake creates an entry with a sponsor, and the next operation writes the true value. The chain is one that
stellar-core closed. With --no-trigger the lake is unchanged.

Expected: the node refuses that meta, or its Horizon records equal those of a node with the true lake.
Actual: the ledgers are stitched as proven_meta. The operation has a false sponsor, whose operations and payments list it.
"""
from sources_common import *


def write_core_lake(chain: Path) -> Path:
    """Returns the meta that stellar-core emitted for chain, as a data lake with one ledger in each batch."""
    lake, stream, offset = create_directory("lake-"), subprocess.check_output(["zstd", "-dc", chain / "core-meta.xdr.zst"]), 0
    config = {"networkPassphrase": "Core Oracle Network ; oracle-all", "version": "1.0", "compression": "zstd", "ledgersPerBatch": 1,
              "batchesPerPartition": 1}
    (lake / ".config.json").write_text(json.dumps(config))
    for sequence in range(2, 960):
        size = struct.unpack_from(">I", stream, offset)[0] & 0x7FFFFFFF
        (lake / f"{0xFFFFFFFF - sequence:08X}--{sequence}.xdr").write_bytes(struct.pack(">III", sequence, sequence, 1) + stream[offset + 4:offset + 4 + size])
        offset += 4 + size
    subprocess.run(["zstd", "-q", "--rm", *lake.glob("*.xdr")], check=True)
    return lake


def forge_sponsors(lake: Path) -> list[dict[str, Any]]:
    directory = create_directory("forge-")
    for path in [Path(__file__).parent / "forge_sponsor/main.go", *(BUGS_DIRECTORY / "fixtures/xdrtool").glob("go.*")]:
        shutil.copy(path, directory)
    subprocess.run(["go", "build", "-o", "forge", "."], cwd=directory, check=True)
    return require(json.loads(subprocess.check_output([directory / "forge", lake])), "a ledger is suitable")


def read_records(url: str) -> set[tuple[str, str, str | None]]:
    return {(record["id"], record["type"], record.get("sponsor")) for record in require_json(url)["_embedded"]["records"]}


def check() -> list[str]:
    chain = get_reference_path("core-chains/all")
    true_lake, forged_lake = write_core_lake(chain), write_core_lake(chain)
    reports = forge_sponsors(forged_lake)
    flags = ["--mirror", chain / "archive", "--trusted-hash", (chain / "trusted-hash.txt").read_text().strip(), "--engine", "meta"]
    reference, node = (start_final_node(*flags, "--meta-source", lake) for lake in (true_lake, forged_lake if HAS_TRIGGER else true_lake))
    require(reference.status["state"] == "synced", f"the reference node syncs: {describe_status(reference.status)}")
    log(len(reports), "forgeries;", describe_status(node.status), node.status["provenance"])
    violations = []
    for report in (report for report in reports if report["ledger"] <= node.status["watermark"]):
        page = f"?limit=200&order=desc&cursor={report['ledger'] + 1 << 32}"
        for path in [f"/horizon/transactions/{report['transaction']}/operations?limit=200",
                     *(f"/horizon/accounts/{report['sponsor']}/{collection}{page}" for collection in ("operations", "payments"))]:
            for record in read_records(node.url + path) - read_records(reference.url + path):
                if int(record[0]) >> 32 == report["ledger"]:
                    violations.append(f"protocol {report['protocol']}: GET {path}: {record} is not in the true reply")
    return violations


run_script(check)
