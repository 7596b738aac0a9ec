# The test of a resumed sync expects all of a counter or none

## Found by

A run of `.ci/run`.

## Symptom

`TestSyncResumesAndRefusesAnotherNode` failed with "expected no lease after the 3 granted of the first run, actual 2 granted".

## Cause

The test was wrong. It inferred from the counter of granted leases that the resumed run had granted none, and accepted only the first run's value or 0. A restart can lose the last 5 s of the counters, as `docs/auditing.md` says, so any earlier value is valid.

## Fix

The test counts the leases in the coordinators' debug logs. That number must be positive after the first run and the same after the second. The counter must not exceed the first run's.
The former check would have accepted new leases that brought a lost counter back to its old value.

## Test

48 of 48 runs pass, 16 at a time. A helper who had not written the change found it at least as strict, and had the counters compared as integers.

## Cost

None.
