# Another node's digests were served for good

## Found by

A model acting as an independent tester, by reading. The test below reproduced it.

## Symptom

A store with another node's `digests` file kept it, and derived the content digests of its replies from it.

## Cause

The leader sent only the entries beyond the store's count.

## Fix

A session starts with a checksum of the store's digests, and the leader replaces them if it differs. The last digest would not suffice: an earlier release may have appended true digests to foreign ones.
A starting store also compares its digests with its highest marked segment, and drops them on a contradiction.

## Test

`TestDigestsOfAnotherNodeAreReplaced` and `TestRestartKeepsOnlyTheStitchedContent`.

## Cost

One pass over the digests in memory for each session. Not measured.
