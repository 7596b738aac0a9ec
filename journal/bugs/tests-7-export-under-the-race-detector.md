# An export under the race detector outlasts the timeout for hanging tests

## Found by

A CI run.

## Symptom

`TestRemoteLevelDoesNotChangeTheSegmentsOrTheArchive` failed in the race step: its export of 135,167 ledgers was interrupted after 3 minutes, at 69% and with 24 s left.

## Cause

The timeout that ends a hanging command was the same with and without the race detector. With it, this export needs about 300 core-seconds and 90 s on a busy machine, and in CI it shares the cores with seven other tests.

The first guess was that a fix had slowed the export. It had not: run side by side under the race detector, the test took 311 and 313 s for 3652da2 and 38bb7db, and the two stores used the same processor time within 2%.

## Fix

The timeouts of `testutil.WaitUntil` and of the end-to-end tests are four times as long under the race detector. The step without it runs the same tests with the same limits as before. No workload or assertion changed.

## Test

That test. The failure itself was not reproduced.

## Cost

A hanging test takes longer to fail in the race step.
