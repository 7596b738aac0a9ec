#!/usr/bin/env python3
"""An export gives a lake without a manifest the manifest of another layout, which hides its objects (C8).

The lake has ledgers 2..1023 in batches of 64, and the exporting node has 1..511. A sync from the lake, with its
layout in the URL, runs before and after the export. With --no-trigger the lake has its manifest.
"""
from harness import *


def check_export() -> bool:
    chain = generate_chain(ledger_count=1023)
    run_checked("sim", "lake", "--data", chain)
    manifest_path = chain / "lake" / ".config.json"
    manifest = json.loads(manifest_path.read_text())
    lake_url = f"file://{chain}/lake#ledgers_per_batch={manifest['ledgersPerBatch']}&batches_per_partition={manifest['batchesPerPartition']}"
    if HAS_TRIGGER:
        manifest_path.unlink()
    sync_flags = ["--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", "--publish-grace", "3s", "--engine", "meta", "--meta-source", lake_url, *get_source_flags(chain)]
    run_checked("sync", "--data", WORK_DIRECTORY / "before", *sync_flags)
    node = Node("source", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 511))
    node.require_synced()
    log("export:", run_command("export", "--node", node.url, "--format", "data-lake", "--output", chain / "lake"))
    exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "after", *sync_flags)
    log(f"the sync after the export exits {exit_code}:", get_last_lines(output, 4))
    return exit_code != 0


run_script(check_export)
