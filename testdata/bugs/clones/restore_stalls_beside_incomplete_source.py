#!/usr/bin/env python3
"""C2: a restore stalls without an error for publish_grace if it has a mirror or a source node that lacks a file of the backup's last segment.

Give `mirror` or `stale`; the default is `stale`. See restore_exits_on_halt_that_backup_ends.py. All timeouts have their defaults.
"""
import sys

if "mirror" not in sys.argv:
    sys.argv.append("stale")

from restore_exits_on_halt_that_backup_ends import Node, describe_status, log, prepare_restore, require, run_script


def check_stall() -> bool:
    # The tip must stay in the backup's last segment, which ends at 767: 320 s at this close interval.
    clone = Node("clone", *prepare_restore("5s"))
    is_synced = clone.wait_until_synced(60)
    status = clone.get_status()
    require(status, "the restore has no status")
    log(describe_status(status))
    return not is_synced


run_script(check_stall)
