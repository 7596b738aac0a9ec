# `TestReplayAfterAnUnprovenStateFile` ran `verify` during a repair

## Found by

The gate, once. A model then reproduced it in 1 of 48 runs, 12 at a time on 12 cores.

## Symptom

`verify` exited 1 with `ledgers 512..767: "0 of 1 copies are present"`, in the state `repairing`.

## Cause

The test was wrong. It plants a segment with false state files, and expected `verify` to pass as soon as the sync ends. One second after its start,
the store's background proof refutes such a segment and moves it to `quarantine/`, where it stays until its replay is durable. That is the documented behavior,
and `verify` is right to report the missing copy meanwhile. If the repair came first, the test passed without having checked the replay against the false segment.

## Fix

The test has two phases. In the first, the false state files have proof marks, so the segment stays while replay and `verify` read it. The test asserts that it did.
The second removes the marks, and requires the true state files, a second `verify` and `scan`.

## Test

With a pause of 1.5 s after the sync, the new test passes. Without the marks, its three forged cases then fail. It passed 80 of 80 runs, 16 at a time.
