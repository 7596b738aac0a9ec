# Bucket list: merges, lookups and the shared directory

## Problem

Each transaction causes about 24 bucket records to be merged, and every output is hashed. Decoding and encoding a record
with the SDK costs about 1,500 ns, against about 110 ns for its SHA-256, so the hash is the floor and decoding is ruled
out. State must be able to exceed a worker's memory, and 40% of the standard chain's ledgers are nearly empty.

## Design

Only this design was built. The alternatives below were rejected on the unit costs above, not by measurement.

- A bucket is its archive bytes plus a 16-byte slot per record: an order-preserving key prefix, a key hash, the offset
  and a CRC-32C. A merge compares slots and copies runs. It parses keys only when two prefixes are equal.
- The Bloom filter is built from slots, and a lookup interpolates over slots, so neither reads records. A sparse page
  index would be smaller, but merges would then parse every key again. The slots cost 11% of a 148-byte record and are
  mapped from the file, not held in anonymous memory.
- A merge with an input without records returns the other input. Level hashes are cached.
- Content and index share one file, so that one rename publishes it and one lock protects it.
- Pending merges are lazy and shared by clones. One starts early only if it is large and its commit is within the horizon.

## Why each record has a checksum

Checking a file when it is opened, and again after a divergence, is not sufficient. A bit that flips later in a field
that the transaction overwrites, such as `lastModifiedLedgerSeq`, leaves every header hash correct and still changes the
STATE entry in the meta, which no network hash covers. A lookup therefore checks the record's CRC. The CRC is computed
once, when the record enters the list. `WriteTo` checks the whole content, since its bytes are stored under the
bucket's hash. Not covered: a flip in the slots or filter of a file that is already open can hide a record, which is
noticed only if the older version causes a divergence.

## Measurements

Measured with `go test -run xx -bench . -cpu 1 ./internal/stellar/bucketlist` on a shared AMD EPYC virtual machine, one run each.

| Case | Result |
|---|---|
| SHA-256 alone | 1,234 MB/s |
| Merge of 9 MB, in memory | 900 MB/s |
| The same into a file | 480 MB/s |
| Empty ledger | 0.57 µs |
| Ledger with 4 changes | 8.5 µs |
| Ledger with 400 changes, mean of 8,192 ledgers | 660 µs |
| Lookup of an existing account in that list | 0.8 µs |

In the 400-change case SHA-256 is 49% of the profile, the merge loop 27%, and building the fresh bucket 26%;
about half of the last is cache misses on the benchmark's scattered input. A file costs almost twice as much as memory, so
outputs stay in memory up to 16 MiB. Superseded files are unlinked at once, normally before the kernel writes them back.

## A wrong guess about pending merges

The first version published a merge output below protocol 12 only where stellar-core's reader requires one, and assumed
that a merge of two empty buckets is empty. The model test found an upgrade from 10 to 11 at which such a merge takes its
version from a shadow and yields a METAENTRY, so a restored list diverged. Every pending output below protocol 12 is now
published, and a restore that lacks one that it cannot derive is refused.
