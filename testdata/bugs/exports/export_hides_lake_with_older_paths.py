#!/usr/bin/env python3
"""An export to a lake with a manifest and the paths of an older writer hides that lake's objects (C8).

The lake has ledgers 2..1023, and the exporting node has 1..511. A sync from the lake runs before and after the
export. The variants are the extension .xdr.zstd and no partition directories. --no-trigger keeps the standard paths.
"""
from harness import *


def check_style(style: str, chain: Path, node: Node) -> bool:
    lake = shutil.copytree(chain / "lake", WORK_DIRECTORY / f"lake-{style}")
    for path in list(lake.rglob("*.zst")) if HAS_TRIGGER else []:
        path.rename(path.with_suffix(".zstd") if style == "zstd" else lake / path.name)
    sync_flags = ["--listen", "127.0.0.1:0", "--workers", 1, "--exit-when-synced", "--publish-grace", "3s", "--engine", "meta", "--meta-source", lake, *get_source_flags(chain)]
    run_checked("sync", "--data", WORK_DIRECTORY / f"before-{style}", *sync_flags)
    exit_code, output = run_command("export", "--node", node.url, "--format", "data-lake", "--output", lake)
    log(f"{style}: export exits {exit_code}:", get_last_lines(output, 2))
    exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / f"after-{style}", *sync_flags, timeout_seconds=25)
    log(f"{style}: the sync after the export exits {exit_code}:", get_last_lines(output, 4))
    return exit_code != 0


def check_export() -> bool:
    chain = generate_chain(ledger_count=1023)
    run_checked("sim", "lake", "--data", chain)
    node = Node("source", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 511))
    node.require_synced()
    return any([check_style(style, chain, node) for style in ("zstd", "flat")])


run_script(check_export)
