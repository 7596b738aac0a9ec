# A balance at a time changed later

## Found by

A model acting as an independent tester.

## Symptom

At protocol 30, ledgers 63 and 64 closed within one second. A query for the end of that second gave 100 XLM at watermark 63, and 600 XLM later.

## Cause

Times were compared in whole seconds, on the assumption that the next ledger closes in a later one. CAP-88 requires only 1 ms.

## Fix

A time is refused unless it precedes the earliest close of the next ledger, by the watermark's own header. The ledger that upgrades to 30 counts, although its own time has no milliseconds.
A fraction of a second is compared with the exact close time. A time without one covers its whole second, so that a ledger's printed `closed_at` still includes it.

## Test

`TestTimeIsAnsweredOnlyOnceNoLaterLedgerCanShareIt` asks nine times at five watermarks around the upgrade.

## Cost

From protocol 30 the watermark's own second is 409. Such a time, or one with a fraction, reads one more ledger; not measured.
