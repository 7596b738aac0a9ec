# Chain generation

## Problem

Tests and benchmarks need a valid chain of 2M ledgers and 10M signed transactions, identical at any core count, in at
most 3 minutes and 8 GB. Signing alone is about 4 core-minutes, so it cannot run in the loop that closes ledgers.

A transaction's outcome depends on the apply order, which depends on the set hash, which depends on the previous
ledger's hash. A generator that reads the engine's state to choose transactions therefore signs and closes in lockstep,
with about five transactions of parallelism per ledger. That design was rejected by this estimate and not built.

## Design

The planner keeps its own model of 64 bytes per account and plans only transactions whose outcome is the same in any
order. Withdrawals count at once, deposits after the ledger, and a merge, signer change, trust line removal or sequence
bump locks an account that the ledger has not used. Planning, signing, closing and compression then form a pipeline.
Each checkpoint's planned failure count is compared with the engine's results, so the two check each other.

The cost is realism: there are no transaction-level failures such as `txBAD_SEQ` from conflicts within a ledger, and no
surge pricing. Those paths of the engine are not exercised by generated chains.

Zipf draws use a table of integer weights, because `math.Pow` may differ in the last bit between platforms and mirrors
on separate machines must generate the same chain. `GOAMD64=v1` and `v3` give the same hash; arm64 was not run.

## Measurements

Measured once each, on 32 shared cores of an AMD EPYC virtual machine that ran other jobs too.

| Chain | Ledgers | Transactions | Archive | Wall time | CPU time | Peak RSS |
|---|---|---|---|---|---|---|
| small | 50,000 | 299,270 | 176 MB | 2.2 s | 19 s | 0.22 GB |
| small, on 4 cores, with identical files | | | | 3.6 s | 14 s | 0.17 GB |
| standard | 2,000,000 | 9,998,098 | 9.9 GB | 78 s | 744 s | 2.6 GB |
| dense, with 1.05 GB of state | 200,000 | 20,006,039 | 14 GB | 130 s | 1,142 s | 7.5 GB |

The CPU profile of the package's two benchmarks has 44% in building and signing, 32% in compression and file writes,
and 10% in closing ledgers. Closing is sequential and takes 6.3 s of `BenchmarkGenerate`'s 6.8 s, so above about ten
cores only a faster engine shortens generation. The first version met the goal, and nothing was tuned.

## The public mix

Measured on the 13 ledgers of `pubnet-protocol-19` (5,574 transactions, 10,256 operations, 71% failed):

| Kind | Transactions | Operations |
|---|---|---|
| Successful offers: 622 created, 1,496 updated, 687 deleted, 1,131 filled at once; 46% as buy offers | 1,251 | 3,936 |
| Successful path payments; with the offers they took 1,255 offers and 677 pool trades | 214 | 228 |
| Payments, 98% of credits and mostly in batches | 79 | 1,163 |
| Claimable balances created; claimed | 7; 8 | 403; 48 |
| Other successful | 51 | 188 |
| Failed path payments with 1 to 5 intermediate assets (13, 35, 34, 16 and 2%), 29% for too few offers | 3,856 | 3,856 |
| Other failed | 108 | 434 |

The generator differs in two ways. It has 1.17 signatures a transaction, where the sample has 1.75, so replay of real
ledgers costs about half a verification more. And it has 128 makers, where the sample has 912 accounts with offers.

An offer update names an offer ID, which depends on the apply order. Options:

| Option | Why not |
|---|---|
| Predict IDs, by creating offers from one account in a ledger | One wrong prediction shifts every later ID. Not built |
| Read results with a fixed lag | A stream could resume only by reading every results file, which a shard lacks. Not built |
| Read the makers' offers from the engine at each checkpoint | Chosen: any snapshot supplies them. Signing waits once in 64 ledgers, and only for the makers' transactions |

Market accounts are too rich to need a model, and the population exchanges only lumens with them, so no outcome in the
market can invalidate a later transaction. Generation fails on any result other than success or `txFAILED`.

`public.json` (16M transactions, 12 GB) takes 264 s on idle cores, or 16.5 µs a transaction, all of it on the core that closes
ledgers; 6.5 GB were resident. A fifth of that core waits for the entry cache's memory. Caches of 4 MiB, 16 MiB and 1 GiB
gave 25.4, 22.6 and 25.0 µs on a busy machine, so the size was left. Shards divide the disk and the compression, not this time.

A wrong guess: that any upgrade can be skipped. From 9 to 19 with offers, the rebuild of liabilities runs under the rules
of 19, which forbid an increase, so stellar-core and the engine drop the upgrade.

## Resuming

The live network and forks need the planner's state in the middle of a chain. The engine's state comes from the
archive's buckets. The planner plans again from genesis without signing, at 0.52 µs per transaction (measured), while
the buckets load. The network starts in 7.2 s on the standard chain and 16.4 s on the dense chain (measured).

A saved planner state would shorten that, but it needs a file format and serves only one position, so forks would still
plan again. It was not built, because the network starts before any timed section.
