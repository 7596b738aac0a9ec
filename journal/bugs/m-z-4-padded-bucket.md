# A padded bucket filled a worker's disk

## Found by

A model acting as an independent tester.

## Symptom

A mirror answered a bucket of 10 kB with an endless stream of well-framed records. The worker wrote it until its disk was full, although another mirror had a good copy.

## Cause

No hash covers a bucket's size, so only the limit of 100 GiB ended the transfer.

## Fix

Once a bucket passes 32 MiB, the other mirrors are asked for the size of their files. A copy above 8 times the smallest is postponed without blame, and rejected once a smaller one is proven.
Stated sizes are unproven too, so each postponement lets the next copy read four times as much: a false small size costs a bounded repetition and excludes no good copy.
If no other mirror states a size, nothing distinguishes padding from a large bucket, and only the 100 GiB apply. Clone sources are not asked.

## Test

`TestPaddedBucketIsAbandonedForAMirrorThatStatesASmallerFile`, `TestFalseSmallSizeDoesNotExcludeTheGoodCopyOfABucket`.
`mirrors/padded_bucket_without_stated_size.py` shows the remainder, as an expected failure.

## Cost

One request for one byte to each other mirror, for each bucket above 32 MiB. Not measured.
