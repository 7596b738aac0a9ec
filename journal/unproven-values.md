# Keeping unproven values out of replies

## Problem

[The checks within a ledger](meta-effects.md) proved amounts, and the manual said that all other values between two changes "appear only in the raw meta".
That was a wrong guess, made by looking at statements alone. A model acting as an independent tester synced a lake with about 3,500 forgeries that the prover
accepted. Horizon's payments and operations then differed for 22 and 38 of 60 accounts, and directed forgeries hid balances, offers and deposits.
Each earlier rule had answered one known forgery, so the list of rules could not converge.

## Invariant

A reply reads only hashed data, the state before or after a ledger, or a field that follows from those by induction over the ledger's steps.

| A reply needs | Source |
|---|---|
| The members of a list | Each key's net change in the ledger |
| The outcome of an envelope, in the index | The result with its hash |
| The participants of a contract call, and a contract's history | The read-write footprint |
| Whether an operation created an entry | Induction. Only an operation that names an entry creates or removes it, and it must leave it as its envelope says |
| Sponsors, signers, authorization, a pool's assets | Induction. A step keeps each, unless its envelope sets it |
| The authorization of a new trust line | The issuer's flags in the state before the ledger, and the envelopes since |
| Which revocation redeemed pool shares | The first that takes all authorization from either asset |
| The ledger of an entry's last change | A write must change the entry. Level 0 merges two ledgers, so a repeated write gave the same bucket |

## Options

| Option | Result |
|---|---|
| More rules in the prover alone | They cannot decide between two calls with one footprint, and do not cure stitched meta |
| Readers alone | They cannot know whether a `ChangeTrust`, `ManageData` or `SetOptions` created something, which decides Horizon's `sponsor` |
| Execute the classic operations | It needs the order book, which is in the deep levels, and the rules of every later protocol |
| Readers wherever hashed data suffices, and induction for the rest (chosen) | A false refusal halts a real node, and a reader's rule cannot. So the prover has only the rules that no reader can replace |

For the participants of a call there were three candidates. The owners of changed balances are proven, but narrower than Horizon's rule. Requiring a change of
each writable entry that exists would halt nodes if stellar-core ever omits a write without effect. The footprint equals Horizon's rule, except for a key
whose entry does not exist, since stellar-core rewrites every writable entry. All recorded replies of Horizon still match.

The index first matched envelopes with `ledgerview.VisitLedger`, as the readers do. That fails on a ledger whose parts disagree, which the check of a damaged
segment must be able to index. The builder now hashes envelopes itself, and gives one without a result every flag.

The rules follow stellar-core's source. They refuse none of the 13,310 recorded ledgers, and no transaction of its test scripts for protocols 1 to 19.
An offer's sponsor is checked only at its creation, because the public network once gave an offer a sponsor without an operation.

## Entries that exist only within a ledger

A tester then had two calls create and remove an absent trust line. The induction did not cover calls, whose footprint allows a change but requires none.

| Option | Result |
|---|---|
| Readers skip every entry that one ledger creates and removes | Rejected by reading. An account or a trust line can truly be created, paid and removed in one ledger, and its statement needs those rows |
| `findVersion` skips a removal that follows no value | Written, and withdrawn. An evicted entry that one ledger restores and removes has that form too, and would have been served as archived |
| The prover refuses a call that removes an account or a trust line, and `hasEntryExisted` skips other such entries (chosen) | No call can remove either, so true meta passes. Only that function takes a removal of another entry as evidence |

The price is that a false trust line or account which an earlier version has stitched stays.

## Tests

`TestAcceptedForgeriesChangeNoReply` edits the histories of entries at random, keeps what the prover accepts, and compares two nodes. A seed has about 2,300 forgeries
and 2,600 requests; `-forgery-seeds` runs more. The generator's chains were too sparse for it: a forgery needs several operations on one entry in one ledger.
A second chain therefore has two holders, with sponsorships, signers and revocations.
All of those chains were at protocol 19 or later, and the forger drew only keys that the chain writes, so it missed three bugs. It now also draws absent keys of footprints,
and has chains at protocols 4 and 13. With the default seed, it fails without any one of their four fixes.

Its strength was measured by disabling one rule at a time. It noticed the loss of the rules for sponsors, a set signer, authorization, a new line's authorization,
a payment to oneself and the outcomes in the index. It missed five that need matching edits or show rarely: other signers, a pool's assets, redemptions, repeated writes and
net changes. `forgery_cases_test.go` has a case for each.

The payment to oneself was found by listing every reader of changes: a statement has its rows only if the trust line has a change, which a source could drop.

`TestIndexNamesEveryLedgerThatAReaderSelects...` applies the rules of histories, statements, events, tokens and Horizon to whole ledgers, generated and recorded, and
looks each selection up in the index. The two rules were suspected to differ. On true meta they never did; they differed only on forged meta.

## Cost

Measured in five alternated runs against c11488c6, on four cores of a heavily loaded machine. The figures are µs a transaction, as median (range).

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkProveChain`, 100 transactions a ledger with 30% calls, CPU time | 33.3 (31.9 to 34.2) | 34.0 (33.6 to 35.4) |
| `BenchmarkBuildRecordedRun`, protocol 19 | 3.5 (3.3 to 3.7) | 4.3 (3.5 to 4.7) |
| The same, protocol 22 | 4.2 (3.9 to 4.4) | 4.8 (4.6 to 5.2) |
| The same, protocol 26 | 4.7 (4.5 to 4.9) | 5.9 (5.7 to 6.1) |

Most of the builder's increase is one SHA-256 of each envelope, which executed ledgers pay too. The index has the same size within 0.1%.

## What no proof can reach

**Refunds of fee bumps at protocol 20.** Their results omit the refund. Take two fee bumps of one account in one ledger, with equal footprints, no events and equal
return values. One of the two calls extends a TTL and pays its rent, and the contract's code decides which. Both histories have the same envelopes, results and final
state, so the same header, but other refunds. No function of hashed data tells them apart without executing the contract. The sum is proven.
The random forger found this in 2 of 10 seeds, and now leaves exactly that value out. `sources/forged_refunds_at_protocol_20.py` shows it.

**Changes before protocol 8 in a ledger that cannot be executed.** Only execution determines them, and [both engines now execute those ledgers](early-protocols-from-meta.md).
The source's meta remains where execution diverges, and in a ledger that upgrades from below 8 directly to 20 or more. No public network has such a ledger.

Two narrower cases are known from reading, and have no script:

- At protocol 23, an outdated restored balance gives a contract's statement an `adjustment`. Its amount is proven, but not which call of that ledger has it.
- A source can omit the removal of a used one-time signer. If the same ledger adds that signer again with the same sponsor, the operation loses its `sponsor`.
