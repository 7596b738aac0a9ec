#!/usr/bin/env python3
"""mirror remove drops the last mirror if its URL is also a meta source (G5).

One location has both formats of export. With --no-trigger it is only the mirror.
"""
from harness import *


def check_removal() -> bool:
    chain, location = generate_chain(ledger_count=511), WORK_DIRECTORY / "export"
    source = Node("source", *get_source_flags(chain))
    source.require_synced()
    for export_format in ("archive", "data-lake"):
        run_checked("export", "--node", source.url, "--format", export_format, "--output", location)
    source.stop()
    node = Node("node", "--mirror", location, "--trusted-hashes", chain / "trusted-hashes.json", *(["--meta-source", location] if HAS_TRIGGER else []))
    node.require_synced()
    exit_code, output = run_command("mirror", "remove", "--data", node.directory, location)
    log(f"mirror remove exits {exit_code}:", get_last_lines(output))
    time.sleep(3)
    status = node.get_status()
    log("sources:", [(mirror["url"], mirror.get("kind")) for mirror in status.get("mirrors") or []], describe_status(status), get_last_lines(node.read_log(), 2))
    return not any(mirror.get("kind") != "meta_source" for mirror in status.get("mirrors") or [])


run_script(check_removal)
