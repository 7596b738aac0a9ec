# Segment format: checksums, blocks and their compression

## Problem

The standard chain passes 10M transactions, with about 1.5 KB of meta each, through the segment writer, in a run whose
whole budget is about 500 core-seconds. Each microsecond a transaction is 2% of it. The same file must serve byte ranges of
archive files, single ledgers, and 187,500 cheap opens, and never a damaged byte.

## Checksums

A checksum for each block or file would make a range request verify a whole bucket, and an upload could not be checked
before its table of contents arrives. Fixed pages solve both without knowing the content. They cost 0.1% of space, and
validation measured 0.05 µs a transaction. The alternatives were rejected on these grounds, not built.

## Compression

Measured on the meta and results of 255 generated and replayed ledgers, on a shared machine under load. Bytes are exact.
Times are the best of five rounds, but differences under 20% are noise. Figures are for each transaction at 13 a ledger.

| Blocks, zstd fastest | Bytes | Encode |
|---|---|---|
| One for each ledger | 322 | 4.8 µs |
| 16 KiB | 314 | 7.4 µs |
| **64 KiB** | 287 | 5.6 µs |
| 256 KiB | 265 | 5.7 µs |
| 64 KiB, results not stored beside the meta | 283 | 5.7 µs |
| 64 KiB, header and transactions stored as well | 291 | 6.1 µs |

- A block for each empty ledger took 247 B and 14.6 µs, against 81 B and 1.2 µs in shared blocks. 256 KiB saves 8% but
  makes every read decompress four times as much.
- Results stay beside the meta. They cost 4 B, and a search by hash then reads 70 B a transaction and not 1.5 KB.
- Wrong guess: that storing header and transactions twice would cost much space. The compressor finds the copy. Omitting
  them still saves 15% of its input, and 47% for empty ledgers.

The first plan was zstd. Three alternating rounds with 64 KiB blocks:

| Codec | Bytes at 13; at 300 a ledger | Encode at 13 | Decode at 13 |
|---|---|---|---|
| zstd fastest | 287; 261 | 5.8–7.4 µs | 1.1–1.5 µs |
| The same without Huffman coding of literals | 287; 261 | 4.8–6.0 µs | 1.1–1.6 µs |
| S2 better | 322; 307 | 3.3–4.0 µs | 0.9–1.1 µs |
| **S2** | 333; 322 | 1.7–2.6 µs | 0.9–1.7 µs |

What remains after matching is hashes, keys and signatures, so entropy coding of literals gains nothing. S2 was chosen: in
alternating runs a whole segment write fell from 10.1–13.3 to 6.5–10.1 µs a transaction, and from 3.9–4.5 to 2.8–3.1 µs an
empty ledger. That projects to about 30 core-seconds, 6% of the budget. The price is 46 B a transaction, 0.5 GB on the
standard chain. S2's assembly and portable encoders may emit different bytes, which is harmless because segments are
compared by receipt. The zstd version is the parent of the commit "Compress ledger blocks with S2 instead of zstd". MinLZ later
replaced S2; see `deferred-gzip.md`.

## Concurrency

`Append` is synchronous, so the caller keeps ownership of buckets and can give one batch to a short and a full segment.
Within it, blocks, files, the digest and the index are tasks whose output is written in a fixed order. One gzip stream is
still one task, so a single very large bucket is compressed on one core.
