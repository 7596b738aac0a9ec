# A restore from S3 halted during 503 SlowDown

## Found by

A model acting as an independent tester.

## Symptom

After 10 s of 503 for the segment objects, the restore halted and blamed a missing archive file. `sync --exit-when-synced` exited 3.

## Cause

Replay replaced a silent source after 10 s, even if the only mirror was that backup, whose 404 for a transactions file is definite.

## Fix

If every mirror is a backup, replay waits for `transient_timeout`, whether the manifest, the digests or the segments fail. A replay that reads from a clone source
likewise repeats a read without a definite answer until that timeout, and lists the source's answer in its failure.

## Test

`TestClone/from_a_throttled_backup`.

## Cost

A restore from a backup that never answers again halts after up to twice `transient_timeout`. Status shows the source's error meanwhile.
