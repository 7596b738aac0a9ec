# An S3 backup that starts to hang stalls a restore for a minute

## Found by

A model acting as an independent tester.

## Symptom

Beside a healthy mirror, the restore took 75 s if the backup hung, and 15 s if it answered 503. If it hung just after the last cloned ledger, the first follower stalled for 62 s.

## Cause

A lease asks a clone source for its input before a mirror, and only the S3 timeout of 61 s ends that read. For the first case this is inferred.
The second case is the cost of [keeping the source for the first follower](operator5-1-unavailable-mirror-stalls-restore.md), without which an unavailable mirror halts the restore.

## Fix

None was tried. A stall timeout of 10 s on that read should end both.

That timeout was added later, but was not enough: the search for the passphrase, the relay through a store and the planner each waited in turn, 42 to over 50 s in all. Asking the mirrors first made an intact clone download two history files, so the search now gives the backup a short timeout before it asks them,
the planner counts from the last byte, and a lease [asks the next source](../lease-sources.md) after 2 s without progress.

## Test

`clones/hanging_backup_stalls_replay.py` and `clones/hanging_source_stalls_first_follower.py`.

## Cost

None.
