# Another node's record was merged

## Found by

A model acting as an independent tester.

## Symptom

Status kept another chain's watermark, or `replicas` fell and copies were deleted.

## Cause

Records were compared only by revision, and the first store decided a missing passphrase.

## Fix

Records have a random node ID. An unrecovered leader derives its state again from all disks at each connection, so their order decides nothing. A record without an ID is accepted only by an upgraded node, if it is not ahead, and is never merged. Two nodes of earlier releases with one passphrase cannot be distinguished during the upgrade itself. The takeover by a store with a higher watermark is deleted.

## Test

`TestRecordOfAnotherNodeIsNotMerged`, `TestFirstStoreDoesNotDecideThePassphrase`.

## Cost

Three optional fields in the record. A starting store delays queries until a leader answers, for at most 1 s.
