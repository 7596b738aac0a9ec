# `sync` gave up on a child whose disk and log were both full

## Found by

A model acting as an independent tester.

## Symptom

Five failed starts of the coordinator ended `sync`.

## Cause

The supervisor recognized a full disk only by the child's last message, which the full log had lost.

## Fix

After a failed start, the supervisor tests whether the log can grow. Failures on a full disk or quota do not count toward the limit.

## Test

`TestProcessWhoseLogIsOnAFullDiskIsAlwaysRestarted`.

## Cost

None.
