# A worker's persisting disk error was listed as resolved, once for each lease

## Found by

A model acting as an independent tester.

## Symptom

While every write of a worker failed, `resolved_errors` gained an entry about every 6 s. The list holds 100.

## Cause

The leader logs each lease that ends with a local error, and counts it as resolved after 15 s unless an equal message renews it. The message names a bucket or a ledger, so it changed with each lease.

## Fix

The local error of a lease replaces the previous one of the same worker, unless that has ended.

## Test

`TestLocalErrorWithAChangingMessageIsOneErrorForEachWorker` and `mirrors/worker_write_error_floods_resolved_errors.py`.

## Cost

If a worker's leases fail for different causes within 15 s, status has only the latest. The leader's log has all, and the worker still lists a full disk and a damaged file itself.
