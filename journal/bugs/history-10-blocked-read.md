# Status did not name a disk that blocked on reads

## Found by

A model, while it read the project's history.

## Symptom

With the reads of one segment delayed by 30 s, queries timed out and status had no error.

## Cause

The watchdog covered only modifications.

## Fix

It counts the reads in progress. A store reports a `local_disk` error while one has lasted 10 s, without counting a pause of the process. Reads of mapped bucket caches are not covered.

## Test

`TestWatchdogFindsOneBlockedReadAmongOthers`, and `TestBlockedReadIsReportedWhileItLasts` for the report to the leader.

## Cost

Two atomic additions for each read; not measured.
