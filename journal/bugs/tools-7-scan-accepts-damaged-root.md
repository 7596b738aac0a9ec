# `scan` believed a damaged root state file

## Found by

A model acting as an independent tester.

## Symptom

One flipped bit turned `currentLedger` 3071 into 1071. The scan ended at 1087, missed an absent file above it, and exited 0.

## Cause

The root state file was verified only when a scanned checkpoint equaled its ledger.

## Fix

A ledger that is no checkpoint makes the file `bad`, and the range then comes from the trusted hashes, as for an unparsable one.
The fields that no hash covers are checked too: the passphrase against the checkpoint's state file, and the pending merges by their buckets.

## Test

`TestDamagedRootStateIsListed`.

## Cost

Not measured. An intact archive needs no further request.
