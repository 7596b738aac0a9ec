# The form of meta that clients get

## Problem

Canonical meta is `TransactionMeta` V4 from protocol 20, with the events that each result hashes. At protocols 20 to 22 a mint is then `[mint, administrator, recipient, asset]`
inside a V4, which stellar-core never emits. Readers select the layout by the version. In the recorded ledgers 56165238, 58752000 and 58762517, the Go SDK credited 43 mints to the
administrator and Horizon dropped them, both without an error. The tests had compared served bytes with stored bytes, and never given them to a reader.

## Options

| Option | Consequence |
|---|---|
| Change the canonical form | Every content digest from protocol 20 changes, and every store needs a migration |
| V4 with the events of CAP-67, as stellar-core backfills them | Lossy: the administrator is gone, so a node that reads us must search for it, and can fail. No result hashes those events |
| V1 with V3, stellar-core's default | Chosen. Lossless, checkable by the result's hash, and no event is decoded |

The conversion copies each list of changes whole. It runs at the routes and not when a ledger is read, so that statements and balances do not pay for it.

Three details came from stellar-core's source and the recorded V3 ledgers:

- A failed Soroban transaction has `sorobanMeta` in V3 and none in V4. Its result may not name its operation, so its phase in the set decides.
- The ledger of an upgrade has the form of the protocol before it, which its header does not state. `Header.GetApplyVersion` subtracts one, which is wrong for an upgrade from 22 to 26.
  The set is exact: it has a parallel phase from protocol 23 on.
- V1 has no `postTxApplyFeeProcessing`. A source could have moved a refund there, and the digest covers that, so such a ledger stays V2 around its V3.

A wrong guess: the property test first panicked in the SDK on the oldest recorded chains, which looked like a second invalid form. It had skipped the engine, which adds the STATE
changes that those producers omit.

## Cost

The conversion runs at 3.1 GB/s, or 0.35 ms for a ledger of 1.1 MB, and half of that is measuring entries. Other protocols pay 0.13 µs a ledger.

Measured with `BenchmarkRealMeta` on eight public ledgers of protocols 20 to 22, on three cores of a machine with a load average of about 100. Each cell is the median and the range of seven
alternated runs, in ms. "Uncached" has a ledger cache of 8 bytes.

| Request | Before | Converted in line | Converted in the background (chosen) |
|---|---|---|---|
| `/v1/meta`, uncached | 9.2 (7.0-11.1) | 11.7 (9.9-12.6) | 9.6 (8.4-14.0) |
| `getLedgers`, uncached | 9.8 (8.9-15.5) | 12.6 (10.6-18.5) | 10.8 (8.6-18.3) |
| `getTransactions`, uncached | 10.3 (8.2-13.0) | 9.8 (7.7-10.9) | 9.4 (8.2-13.1), the same code |
| One ledger, uncached | 2.0 (1.5-2.2) | 2.1 (1.8-3.4) | 2.3 (1.7-2.9), the same code |
| `/v1/meta`, cached | 3.7 (3.1-5.3) | 5.1 (4.1-10.8) | 6.8 (4.0-9.2) |
| `getLedgers`, cached | 5.7 (4.7-7.3) | 6.3 (5.0-12.5) | 7.7 (5.1-9.0) |
| `getTransactions`, cached | 1.9 (1.3-3.0) | 2.5 (1.7-5.0) | 2.4 (1.9-3.4), the same code |
| One ledger, cached | 1.1 (0.9-1.5) | 1.2 (1.1-3.9) | 2.0 (1.2-2.6), the same code |

The noise is as large as the difference between the last two columns: an earlier series had 7.8 and 5.5 ms for the cached stream. The background was chosen for the uncached rows, since
a reader of history takes each ledger once. Its first version used a goroutine for every large ledger, which slowed protocol 26 by about 30%.

Cached replies stay slower. Keeping the converted bytes with the ledger would fix that, but the cache would hold 40% fewer ledgers of these protocols for every other query. Not built.

An export of those ledgers took 56 ms (45-79) against 53 (44-66), and a second run 30 (28-36) against 28 (27-31), in five alternated runs.
