# A command gave up at its second broken connection

## Found by

A model acting as an independent tester.

## Symptom

A download broke, resumed, advanced for 32 s and broke again. The command failed at once.

## Cause

The retry timeout of 30 s started at the first failure and never restarted.

## Fix

It restarts after an attempt that received more than every earlier one.

## Test

`TestRetryTimeoutRestartsAfterProgress`.

## Cost

None known; not measured.
