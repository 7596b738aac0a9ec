# An ended halt never reached `resolved_errors`

## Found by

A model acting as an independent tester.

## Symptom

After the repair of a mirror's file, both lists of errors were empty.

## Cause

Only logged errors and those that stores report had a recorded end. Halts, outages and absences are derived from the present state.

## Fix

The leader compares all derived errors with the previous ones, when it measures progress and for each status. That replaces the comparison for stores alone.
The hour counts from the end of an error, and a full log evicts resolved errors first.

## Test

`TestEndedDerivedErrorIsListedAsResolved` and `mirrors/ended_halt_is_not_resolved.py`.

## Cost

`resolved_errors` and the audit's `errors` have more entries.
