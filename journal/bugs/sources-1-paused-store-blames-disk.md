# A paused store called its healthy disk blocked

## Found by

A model, as the second reader of [a test's change](tests-10-memory-disk-counts-as-blocked.md).

## Symptom

If the process did not run for longer than the disk timeout during a write, the write could fail with `disk is blocked`. It was shown on the watchdog with SIGSTOP, not on a whole store.

## Cause

The watchdog measured the wall time of a modification. It discounted pauses only for reads.

## Fix

It waits in ten timer intervals and adds up their intended lengths, so a pause or a late timer counts as one interval. A write whose thread alone is starved, while the timers are punctual, still counts as blocked.

## Test

`TestWatchdogDoesNotCountAPauseOfTheProcess` fails without the fix.

## Cost

A starved store detects a blocked disk later, by the time for which it did not run.
