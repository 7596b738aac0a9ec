# `TestObjectIsResumedCopiedServedAndRepaired` failed once

## Found by

Runs of the test suite.

## Symptom

At a load near 100, the upload after a broken one sent the whole object again. 60 runs at the lowest priority on two contended cores did not reproduce it.

## Cause

Inferred: the sender's error precedes the store's. The bytes of the broken request may still be in the socket's buffer, while the store has not registered the transfer or needs more than the second that a request for the offset waits. The upload is then correct but not resumed.

## Fix

The test was wrong to count bytes that the store had not read. It repeats the broken upload until the store reports enough of them, and keeps its limits. A first version waited for nearly all bytes of one upload, and timed out once at a load of 165. The test no longer covers a retry that precedes the store's reading. Letting a second sender wait for as long as the first advances was rejected: a slow link would then hold back a fast one.

## Test

With a delay of 1.5 s inserted before the store reads an object, the old test fails in the reported way and the new one passes.

## Cost

None.
