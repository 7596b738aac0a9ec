#!/usr/bin/env python3
"""An interrupted restore of an intact backup halts at ledger 0 and never resumes (G7, G3, B5, B6).

The backup ends within the first checkpoint of a segment, as a quarter of the backups of a following node do.
The restore uses the flags that backup prints, and no mirror. Two faults are tried, each on a new data directory:
  kill           SIGKILL to sync when the store has the last segment; then the same command again
  catalog loss   the coordinator's directory is lost in the middle of the restore
With --no-trigger the faults are the same, and the backup ends at a checkpoint.
"""
from harness import *

LAST_LEDGER = 16158 if HAS_TRIGGER else 16127
KILL_ATTEMPT_COUNT = 5


def interrupt_restore(name, flags, min_segment_count, is_catalog_lost):
    """Returns True if the restore does not finish after the interruption."""
    node = Node(name, *flags)
    require(wait_until(lambda: len(list_children(node.process)) == 4, 10, 0.002), "sync has not started its 4 children")
    pids = [node.process.pid, *list_children(node.process)]

    def has_last_segment():
        ranges = list_segment_ranges(node.directory / "store-0")
        return len(ranges) >= min_segment_count and ranges[-1][1] == LAST_LEDGER

    require(wait_until(has_last_segment, 30, 0.0002), "the store has not received the last segment")
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    node.process.wait()
    time.sleep(0.5)
    segment_count = len(list_segment_ranges(node.directory / "store-0"))
    if is_catalog_lost:
        shutil.rmtree(node.directory / "coordinator-0")
    # The short grace only makes status state the halt after 3 s, not after 5 minutes.
    node.start(*flags, "--publish-grace", "3s")
    is_stuck = not node.wait_until_synced(20)
    log(f"{name}: interrupted with {segment_count} segments; then", describe_status(node.get_status()))
    node.kill()
    return is_stuck


def check():
    chain, backup = generate_chain(ledger_count=16383, load=[[0, 1]]), WORK_DIRECTORY / "backup"
    source = Node("source", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, LAST_LEDGER))
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", backup))
    source.kill()
    shutil.rmtree(chain)
    log(run_checked("verify", "--backup", backup, "--trusted-hash", flags[3]).strip())
    is_stuck_after_kill = any(interrupt_restore(f"kill-{attempt}", flags, 1, False) for attempt in range(KILL_ATTEMPT_COUNT))
    return interrupt_restore("catalog-loss", flags, 4, True) or is_stuck_after_kill


run_script(check)
