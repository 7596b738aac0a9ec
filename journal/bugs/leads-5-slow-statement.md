# A statement could not complete on a slow store

## Found by

A model acting as an independent tester.

## Symptom

With 700 ms for each read, `statement` failed with "the server sent no data for 1m0s", although the node was advancing.

## Cause

The CSV is sent in blocks of 128 KiB, and the client ends an attempt after 60 s of silence. A JSON page was no way out: it had to scan up to 10,000 ledgers in 10 s.

## Fix

The command reads pages, and a page ends with a cursor at the first ledger boundary after its time. It has no hard timeout, since each read is bounded, so it always advances. Each page first
looks up balances, so it scans for three times as long as that took, from 5 to 20 s. Pages of account history end by time too. Flushing the CSV would not have helped a scan without rows.

## Test

`TestPagesAdvanceWhenEachLedgerExceedsTheRequestTimeout`.

## Cost

The command took 2.3 to 3.1 s for 205,225 lines, against 0.6 to 1.3 s with the CSV stream (measured: four alternated runs on a loaded machine, with identical output).
