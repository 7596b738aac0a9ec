# A zeroed sector in the catalog's log left a coordinator without a term

## Found by

A model acting as an independent tester.

## Symptom

After 512 bytes of etcd's log were zeroed, the only coordinator logged "begin a term: etcdserver: request timed out" every 5 s, and status was unavailable.

## Cause

etcd treats a zeroed sector as a torn last write, and drops the rest of the log. The database had applied the dropped entries.
Raft gave their indexes to new entries, which etcd skipped as already applied, so no write was answered. A truncated log did the same.

## Fix

Before etcd starts, the member reads the log. If it ends before the applied index of the database, the directory is damaged and is discarded.
A write that is really torn has not been applied, and keeps the catalog.

## Test

`TestLogThatEndsBeforeTheDatabaseIsDiscarded` and `consensus/damaged_log_stalls_coordinator.py`.

## Cost

A start reads the log twice more; not measured. A follower may apply a committed entry before it logs it. If it crashes between the two
with its database committed, it discards its directory, and does not vote until it has joined a leader.
