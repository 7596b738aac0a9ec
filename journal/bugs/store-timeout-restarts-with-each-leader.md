# Each change of leader restarted `store_timeout`

## Found by

Two models acting as independent testers, one for each symptom.

## Symptom

With three coordinators and a dead store that had the last copies, the leaders resigned in turn, at the latest after 10 minutes. With a longer `store_timeout` nothing was ever replayed.

With any number of coordinators, a store whose copies had long been restored delayed every repair for another `store_timeout` after each change of leader.

## Cause

Only the memory of the leader had the start of an absence. A lost store also counted as a reason to resign, which ended a running repair.

## Fix

The record has `AbsentSince` for each absent store, committed after 1.5 s and so before the first resignation (`storeset/absence.go`). A new leader continues from it, after 3 s in which the store may connect. A store that the record marks as replaced is lost after those 3 s. A leader no longer resigns over a lost store, unless too few are connected for the replicas.

The time is that of a wall clock, and another coordinator may have another one. That can only move the start of a repair. A counter of seconds would need no clock, but a commit on every member for as long as the store is away.

The first version had only the time. It failed the script of the second symptom, which raises `store_timeout` after the store is replaced.

## Test

`TestStoreTimeoutContinuesAcrossResignations`, `TestLostStoreDelaysNoRepairOfTheNextLeader`, `TestAbsenceIsRecordedUntilTheStoreReturns`, `consensus/resignations_restart_store_timeout.py` and `storage/replaced_store_delays_repairs_after_failover.py`.

## Cost

Two commits for each absence of over 1.5 s.
