# Evidence for replay without the public history

## Problem

No run can cover the public network here. The available records are private chains from genesis, a few archive checkpoints, single ledgers of
meta without their state, and hashes of meta that stellar-core publishes for its tests, without the transactions.

## Ledgers without state

Meta has the earlier value of each entry that a transaction changed, but not of those that it only read. `sim replay` supplies defaults for these.

| Option, on 5,574 transactions of the public network at protocol 19 | Matched | Skipped |
|---|---|---|
| Default accounts and trust lines | 3,933 | 1,641 |
| Also one default offer in each market that a failed transaction reads | 5,492 | 82 |

Most failures there are path payments that found no good price, and the offers that they read leave no record. A match with defaults proves the fee,
the sequence number and the signatures of a failed transaction, but little about its operations, so the report counts such matches separately.
A difference is a skip only if the execution read something that the record lacks. No successful classic transaction in the samples is skipped for missing state.

To look for false mismatches at old protocols, `sim replay` ran on 1,013 data lake objects of the generated public chain, each without earlier state and
including every upgrade: 391,793 transactions matched, 403 were skipped, and none differed. This tests the defaults, not the engine, which also made that chain.

Nine ledgers of the private chains come from development builds. Four run ManageData at protocol 3. The wrong guess was that these were the only ones:
five ledgers at protocol 4 apply their transactions in another order. They are closed in the recorded order and listed in the report.

## Published hashes

Restating stellar-core's tests by hand would have covered a small part of them. Instead, a throwaway interpreter of the test sources drove this
engine and recorded the transactions that each section submits. It ran 177,610 hashed transactions and 21,639 assertions. Three assertions failed, all in
constructs that the interpreter handled wrongly. It reached 13,536 of the 16,771 distinct hashes, and found no fault in the engine.

The scripts in `core-meta-baselines/scripts` of the reference data are those records, merged across protocols. They derive from stellar-core's tests, so they are not in the repository. They reach 9,157
distinct hashes; an inflation section with 2,200 accounts is left out for its size. Each hashed transaction must have a hash that is published
for its file and protocol. The order of the hashes is not compared.

stellar-core's tests apply sponsorship operations without recording meta, and run a successful ManageBuyOffer only from protocol 18.

## Totals

None of these has a mismatch.

| Data | Matched | Skipped |
|---|---|---|
| 131 private chains from genesis, protocols 0 to 12 | 1,156 header hashes, 9 of them from development builds | None |
| Public network archives, protocols 0, 1 and 8 | 1,151 header hashes | 2 transactions before a snapshot |
| Public and test network meta, protocols 1 to 19 | 12,217 transactions, 7,020 with defaults | 131 failed transactions |
| Single transactions of several networks | 76 | An inflation; a sample with another's result |
| Classic transactions at protocols 22 and 26, complete state | 2,995 | 57 with frozen keys; 126 before a snapshot |
| Meta hashes that stellar-core publishes for its 26 test files | 9,157 of 16,771 distinct ones | The rest are not restated |
