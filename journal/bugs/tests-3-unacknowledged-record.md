# `go test ./...` failed in a test of the store

## Found by

Runs of the test suite.

## Symptom

`TestFailedCopyIsReportedWithItsCause` timed out while waiting until "the record is acknowledged", in one of two runs without the reference data at a load of 60 to 85. An earlier failure of that command lost its output, so it may or may not be this one.

## Cause

Inferred: a store ends its session after two seconds without a message. The tests' fake leader sent a record once, so a record in flight was lost with the session. A real leader sends it in every session. Every test that starts several stores could fail this way.

## Fix

The fake leader sends the record in each session until it is acknowledged. `TestPowerLossAtEveryWriteKeepsWhatWasAcknowledged`, which timed out once at a load of 165, sends its own records and got the same change.

## Test

With the session ended in place of the first record, the old fixture fails in the same way and the new one passes.

## Cost

None.
