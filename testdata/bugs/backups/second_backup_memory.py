#!/usr/bin/env python3
"""The second run of backup takes gigabytes in the command, where the first took megabytes (C6).

The stores upload directly. The command has GOMAXPROCS=1, as on a small machine, and still checks 8 kept segments
for each store at once. The chain has 1,000 transactions a ledger. --no-trigger measures the first run.
The bug shows if the command's anonymous memory passes 512 MiB.
"""
from harness import *

MAX_EXPECTED_MIB = 512


def measure_backup(node: Node, location: Path) -> int:
    """Returns the peak anonymous memory of one run in MiB."""
    process, peak_mib = start_process("backup", "backup", "--node", node.url, "--output", location), 0
    while process.poll() is None:
        match = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())
        peak_mib = max(peak_mib, int(match[1]) >> 10 if match else 0)
        time.sleep(0.01)
    require(process.returncode == 0, f"backup has exit code {process.returncode}, expected 0: {get_last_lines(process.log_path.read_text())}")
    log(f"peak anonymous memory of backup: {peak_mib} MiB")
    return peak_mib


def check_memory() -> bool:
    chain, location = generate_chain(ledger_count=767, seed=12, accounts=30000, load=[[0, 1000]]), WORK_DIRECTORY / "backup"
    node = Node("source", "--stores", 3, "--segment-ledgers", 64, "--backup-location", location, *get_source_flags(chain))
    node.require_synced(120)
    ENVIRONMENT["GOMAXPROCS"] = "1"
    return max(measure_backup(node, location) for _ in range(2 if HAS_TRIGGER else 1)) > MAX_EXPECTED_MIB


run_script(check_memory)
