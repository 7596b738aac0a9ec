# A test compares the files of a running store

## Found by

Repeated runs of the tests with pauses of their process.

## Symptom

`TestForeignDirectoriesAreRefusedUntouched` failed with `the directory changed before the error ... in use by another process`.

## Cause

It compared the files before and after the refusal of a second store, while the first store still ran and wrote in the background.

## Fix

The running store must still make the second fail with `ErrLocked`. The files are compared in another refusal, with the first store stopped and the lock held by the test.

## Test

With the race detector and pauses of 0.3 to 0.5 s, the test failed in 17 of 570 runs before, and in none of 540 after.
It still fails if a store writes a file before it takes the lock, or releases the lock while it runs.

## Cost

None.
