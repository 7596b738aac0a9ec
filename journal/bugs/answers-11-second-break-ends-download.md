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

`TestRetryTimeoutRestartsAfterProgress`. The tester's script breaks only CSV replies, which the command no longer requests; a copy that breaks its JSON pages passes.

## Cost

None known; not measured.
