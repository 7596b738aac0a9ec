# Files of 60 KB took a worker to five times its budget

## Found by

A model acting as an independent tester.

## Symptom

A mirror that answered each transactions file with one compressed record of 60 MiB took a worker with a budget of 128 MiB to 1,226 MiB.

## Cause

Each fetch in flight buffered a record of its declared size before any hash could refute it.

## Fix

Unverified records above 2 MiB share 64 MiB in each mirror pool. A transfer that has waited a second for that is discarded without blame, and another mirror is asked, so a mirror that trickles a large record blocks no ordinary file. Checking the ledger number first was rejected, since a mirror can state the right one.

## Test

`TestLargeUnprovenRecordsShareOneBudget`.

## Cost

A chain with many records above 2 MiB is fetched with less concurrency. Not measured.
