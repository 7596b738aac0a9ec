# Two store tests with large objects failed under the race detector

## Found by

A CI run beside other work.

## Symptom

`TestArchiveFileFailsOverInTheMiddleOfARead` got "disk is blocked" from the sync of a file in memory. In `TestObjectIsResumedCopiedServedAndRepaired`, a read from a peer exceeded its 5 s.

## Cause

Each took 10 to 14 s alone and over 80 s within the package, nearly all of it in the kernel. The likely cause is the race detector's shadow memory for the large allocations of concurrent tests. A sync in memory also copied the whole file.

## Fix

A sync in memory copies nothing, and a file grows by doubling. That alone gained about 10%. The three tests with a 33 MiB bucket no longer run in parallel with others. Their timeouts, data and assertions are unchanged.

## Test

The failure was not reproduced. The first test now takes 12 s within the package. `TestMemoryFileKeepsItsSyncedContentWhenItIsOverwritten` covers the shared content.

## Cost

None in the product.
