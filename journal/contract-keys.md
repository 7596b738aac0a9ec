# Comparing keys of contract data

## Problem

A bucket's index orders keys by a 44-bit prefix, which all keys of one contract share, so they are ordered by full comparisons. The encoded order of an `SCVal` is not its order:
lengths precede contents, and signed numbers sort after unsigned ones. The first version decoded both keys and compared them by reflection. Public ledgers often change 100 to 500 keys of one contract.

## Options

| Option | Result |
|---|---|
| An order-preserving encoding of each key in the index | Not built: it changes the index files, whose slots have a fixed size |
| Compare the two encodings in step, without decoding (chosen) | No allocation and no change of format. Reflection stays as the reference in a test that generates every type of the SDK |

`BenchmarkKeysOfOneContract` has 102,400 balances of one token, added 400 a ledger. Measured alternately on a loaded machine:

| Keys | `AddBatch`, ms a ledger | `Get`, µs |
|---|---|---|
| Contract data, by reflection | 34.3, 32.4, 25.6 | 97, 163, 95 |
| Contract data, in step | 1.8, 1.8, 1.3 | 12.1, 9.3, 7.4 |
| As many accounts | 0.4 to 0.6 | 0.7 to 1.1 |

What remains of `Get` is a binary search through the contract's records, each step with a cache miss and a checksum, where an account is found by its prefix.
