# A DEFLATE codec for XDR: built, measured and removed

## Problem

The node serves a standard archive, so it compresses 20.8 GB for the standard chain and inflates 5.7 GB. With
klauspost/compress that was 148 and 35 of the workers' 739 core-seconds, the largest item after signatures.

All rates are measured, in MB/s of plain bytes, as the best of 9 or 15 runs on a machine under heavy load. Ratios follow `@`.

## The library's other modes

| File | Level 1 | Level 2 | Stateless | Huffman only | Inflate: level 1; Huffman only |
|---|---|---|---|---|---|
| Headers | 330 @2.28 | 288 @2.29 | 324 @2.29 | 474 @1.09 | 353; 151 |
| Transactions | 153 @1.59 | 174 @1.60 | 174 @1.56 | 621 @1.23 | 282; 165 |
| Bucket, 294 KB | 235 @2.25 | 211 @2.27 | 222 @2.20 | 487 @1.71 | 308; 124 |
| Bucket, 2 MB | 159 @2.17 | 237 @2.17 | 184 @2.11 | 366 @1.86 | 200; 107 |

Huffman-only buckets project to about 40 core-seconds less, 5% of a sync, for a fifth more disk space and egress and
snapshots that load half as fast. Rejected.

## An own codec

XDR fields start at multiples of four bytes, and what no match covers is mostly keys, hashes and signatures. The encoder of
commit 4ec7cd6 therefore hashed only whole words and used one constant Huffman code, in a single pass. The decoder of commit
0ce368f loaded 64 bits at a time, where the library reads bytes.

| File | Encode: own; library | Decode: own; library |
|---|---|---|
| Headers | 992 @2.24; 279 @2.28 | 483; 326 |
| Transactions | 595 @1.54; 129 @1.59 | 360; 189 |
| Bucket, 65 MB | 564 @2.20; 215 @2.21 | 478; 236 |
| Transactions of a real network | 563 @1.37; 119 @1.89 | 324; 154 |

- The encoder cut the workers of a 400,000-ledger sync from 133-138 to 110-119 core-seconds, and its share of the standard
  chain from 148 to 45. The decoder's gain in a sync was not measured alone; it projects to 15 core-seconds.
- Wrong guess: that a table of literal pairs would halve the encoder's shifts to some effect. It was no faster.
- The constant code made the real transactions file 38% larger.

## Decision

Both were removed in commit ab4342d. The project uses well-kept libraries, above all to parse untrusted input, and keeps each
piece of logic once. The price is about 120 core-seconds, a sixth of the standard sync. Word-aligned matching would be a useful
addition to the library.

Deflate later left the sync almost entirely; see `deferred-gzip.md`.
