#!/usr/bin/env python3
"""`export` replaces the operator's trusted-hashes.json in --output with the node's own hash (C8, E4).

The node holds another chain than the file, so `scan` with that file must fail after the export, or the export must
be refused. With --no-trigger the file has another name.
"""
from harness import *


def check_behavior() -> bool:
    trusted_chain, output_directory = generate_chain("trusted", seed=9), WORK_DIRECTORY / "archive"
    node = Node("node", *get_source_flags(generate_chain()))
    node.require_synced()
    output_directory.mkdir()
    path, expected = output_directory / ("trusted-hashes.json" if HAS_TRIGGER else "hashes.json"), (trusted_chain / "trusted-hashes.json").read_text()
    path.write_text(expected)
    export_exit_code, _ = run_command("export", "--node", node.url, "--output", output_directory)
    scan_exit_code, output = run_command("scan", output_directory, "--trusted-hashes", path)
    log(f"export exits {export_exit_code}; the file had {len(json.loads(expected))} rows and has {len(json.loads(path.read_text()))}; scan exits {scan_exit_code}:", get_last_lines(output, 1))
    return path.read_text() != expected


run_script(check_behavior)
