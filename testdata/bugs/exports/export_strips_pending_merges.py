#!/usr/bin/env python3
"""An export from a node with --engine none rewrites the valid state files of an existing archive without their pending merges.

The chain is at protocol 11. A replay node exports it, and a node with --engine none then exports into the same directory.
Expected: the state files keep their pending merges, or the export is refused. With --no-trigger: the second node has --engine replay.
"""
from harness import *


def count_pending_merges(directory):
    return sum(level["next"]["state"] != 0 for path in directory.glob("history/*/*/*/*.json") for level in json.loads(path.read_text())["currentBuckets"])


def check():
    chain, output_directory = generate_chain(ledger_count=4095, upgrades=[[0, 11]]), WORK_DIRECTORY / "export"
    counts = []
    for name, engine in (("first", "replay"), ("second", "none" if HAS_TRIGGER else "replay")):
        node = Node(name, *get_source_flags(chain), "--engine", engine)
        node.require_synced()
        exit_code, output = run_command("export", "--node", node.url, "--output", output_directory)
        node.stop()
        counts.append(count_pending_merges(output_directory))
        log(f"export with --engine {engine}: exit code {exit_code}, {counts[-1]} pending merges in the directory:", get_last_lines(output, 3))
    require(counts[0] > 0, "the first export has no pending merge")
    exit_code, output = run_command("scan", output_directory, "--trusted-hashes", chain / "trusted-hashes.json")
    log(f"scan: exit code {exit_code}:", get_last_lines(output, 2))
    restored = Node("restored", "--mirror", output_directory, "--trusted-hashes", chain / "trusted-hashes.json")
    log("sync from the export:", describe_status(restored.wait_for_status(lambda status: status["state"] in ("synced", "halted"), 60)))
    return counts[1] < counts[0]


run_script(check)
