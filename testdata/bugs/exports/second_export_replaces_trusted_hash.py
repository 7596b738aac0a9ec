#!/usr/bin/env python3
"""The second export replaces the operator's trusted-hashes.json if that has one hash (C8).

With --no-trigger the file has two hashes.
"""
from harness import *


def check_export() -> bool:
    chain, output_directory = generate_chain(ledger_count=511), WORK_DIRECTORY / "export"
    node = Node("source", *get_source_flags(chain))
    node.require_synced()
    output_directory.mkdir()
    path = output_directory / "trusted-hashes.json"
    expected = json.dumps([[ledger, get_trusted_hash(chain, ledger).partition(":")[2]] for ledger in ([255] if HAS_TRIGGER else [255, 191])])
    path.write_text(expected)
    for run_index in range(2):
        run_checked("export", "--node", node.url, "--output", output_directory)
        log(f"after export {run_index + 1}:", json.loads(path.read_text()))
    return path.read_text() != expected


run_script(check_export)
