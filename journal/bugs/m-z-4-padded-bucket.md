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

That left a good mirror that states no size, one that lags, a clone source, and no good copy at all. So a file without a stated size is now measured, by reading an eighth of what the suspect copy has reached.
After a 404 the mirror is asked again whenever the copy has doubled, and clone sources are asked if no other mirror is left.

Whatever the others answer, an unproven copy ends once it exceeds the remaining free space. Later copies are only hashed. The one that has the hash is fetched again, and no copy may then exceed its size.

[Races](../transfer-races.md) have since replaced the postponement. While no source has a good copy, the padding is read up to `max_bucket_mb` before the halt. A check of the entries or a limit for each level was not built: neither stops ascending, valid entries in a deep bucket,
which differ from a real one only in their hash.

## Test

`TestPaddedBucketIsAbandonedForAMirrorThatStatesASmallerFile`, `TestFalseSmallSizeDoesNotExcludeTheGoodCopyOfABucket`.
`TestPaddedBucketIsAbandonedForAnyGoodSource` and `TestUnprovenBucketTakesAtMostHalfOfTheFreeSpace` fail without the later fix.
`mirrors/padded_bucket_without_stated_size.py` tests that limit.

## Cost

One request for one byte to each other mirror, for each bucket above 32 MiB; from a mirror that states no size, up to a sixth of the uncompressed bucket.
A good bucket above half of the free space is fetched up to three times. Not measured.
