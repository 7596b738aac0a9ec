# Two flipped bits in a bucket's index gave wrong meta

## Found by

A model acting as an independent tester.

## Symptom

With two bits flipped in a tag of a worker's open bucket file, a lookup returned an older version of the entry. The header hashes matched, and the wrong meta was stitched.

## Cause

Tags and filter words had one parity bit. An even number of flips, a zeroed page and a misplaced page all passed it.

## Fix

The index only suggests where to look. A miss, and each end of a scan, counts if the checksummed records on both sides enclose the key. Each 64-byte line of a file's filter has a checksum that also covers its position and its bucket. A merge verifies the indexes of its inputs, because it copies their slots.

Keeping the filters in anonymous memory was rejected: they are outside the worker's budget, at up to 32 MiB a bucket.

## Test

`TestFlippedIndexBitOfAnOpenFileNeverHidesAnEntry/mask_3`, `TestZeroedOrMisplacedIndexPageNeverHidesAnEntry` and `TestMergeDoesNotCopyADamagedTag` fail without the fix. `bucket_index_two_bits.py` and its control pass.

## Cost

Cached bucket files have a new version, so they are fetched again once. A filter has 14 bits a key instead of 16. Three alternated runs on a loaded 32-core machine show no difference beyond the noise: `BenchmarkGet` 626 to 921 ns against 696 to 967, and `BenchmarkMerge/file` 15.9 to 24.4 ms against 15.5 to 22.2.
