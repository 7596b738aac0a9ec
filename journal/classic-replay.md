# Every classic operation at protocols 0 to 19

## Problem

Replay knew seven operations and refused old protocols' defects. The public history needs all 24, with offers and inflation, which read the
state by something other than a key. A chunk starts from a snapshot of buckets, so any index over the state is paid for again by every chunk.

## Decision

- Entries stay in XDR ([replay-state.md](replay-state.md)). The undo log gained savepoints, because offers and path payments roll back inside an operation.
- The order book is built at a chunk's first trade, by one scan of the offers, which are contiguous in each sorted bucket. It keeps 48 bytes an offer:
  rank and key. A market is sorted at its first use and held in blocks of at most 128 offers. Amounts stay in the entry cache.
- The inflation tally is built at a chunk's first inflation, by one scan of the accounts, and is then adjusted at each commit.
- Protocol differences are named fields of one struct, `rules`. An operation tests a rule's name, not a version.
- Before protocol 8, a transaction keeps a copy of its source account, which overwrites the entry whenever an operation loads that source. One type
  reproduces this, and with it the created lumens of the merge and payment defects.
- A condition on which stellar-core would abort ends the ledger with an error, which a sync reports as a divergence.

An index of offers stored with each snapshot was not built: it would add bytes to every store, and the scan is within the goal of 2 s.

## Measured

On a shared 32-core AMD EPYC virtual machine with a load average above 150, so wall times are noisy. Bucket files were in the page cache.

| What | Result |
|---|---|
| First trade, 1M offers of which half are in one market, 10M accounts (`BenchmarkOpenChunk`) | 0.81, 0.90 s; 56 MB retained |
| First inflation on the same state, 5M voters for 1,000 destinations | 0.92, 1.38 s; 0.05 MB retained |
| Payments chain of 40,000 ledgers, one thread, before and after (`BenchmarkAdvance`) | 21.6, 25.2, 25.0 and 23.0, 22.3, 26.6 µs a transaction |
| The same, CPU time of applying over that of verifying signatures, which did not change | 0.288 and 0.283 |
| Public mix, one thread, cold caches, with signatures | 46 µs a transaction, of which 21 apply it; most of that loads entries |

The payments chain has the same tip and state hashes as before. A chunk with both a trade and an inflation pays for both scans, up to 2.3 s here.
Three more runs at a load average of 36 to 66 took 0.69 to 0.84 s and 0.99 to 1.10 s, so at most 1.94 s together. A run of eight iterations took 0.78 and 0.97 s.
Its profile has no dominant function. Running both scans at once was not tried: it would charge every trading chunk for a tally that few need.
Inflation ran once a week and ended with protocol 11.

## Kept from stellar-core, although surprising

- Offers are ranked by the floating-point quotient of their price, not by the fraction.
- An upgrade leaves an asset's stored liabilities in place if it deletes the account's last offer for that asset.
- An upgrade from protocol 9 straight to 11 or later does not compute liabilities, so a later trade against an old offer aborts. Generated chains pass through 10.

A second line-by-line comparison with stellar-core's source found one difference: at protocols 10 to 12, the operation results of a
transaction that has both an insufficient balance and an operation with bad authorization.
