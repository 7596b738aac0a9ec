# Signature verification

## Problem

stellar-core accepts what libsodium accepts. The only library mode with that rule verifies one signature at a time, and
was about 86% of replay (69 against 9.7 µs a transaction without signatures). No batch mode has that rule, and
signatures may not be skipped.

All figures are measured on a shared 32-core AMD EPYC virtual machine under other load, where one binary varied by up to
2x between runs. Microbenchmarks therefore give the best and the median run.

## Decision

Assume that a signature with a matching hint is valid, verify the assumptions in batches, and replay the whole call by the
exact rule if a batch or a header hash fails. Rolling back is cheap: the bucket list is immutable, so the session keeps a
clone and drops its entry cache.

The cofactored batch equation accepts mixed-order signatures that libsodium rejects. The anchored header settles these:
if the assumption changes a result, the hash differs and the exact rule decides; if not, the output is the same. Small-order
and non-canonical encodings are rejected before the equation. `TestCraftedSignaturesFollowExactRule` covers 13
constructions, each where it decides the result and where it does not. The remaining gap is a chain whose validators
accepted a mixed-order signature. Closing it needs a torsion check of every `R`, a full scalar multiplication each, which
is the cost that batching removes; not built.

## Each step

`go test ./internal/engine/replay/signature -bench Verify -cpu 1`; Zipf 1.1 over 500,000 keys; µs a signature; 20 runs.

| Step | Best | Median | Own gain, by best |
|---|---|---|---|
| Exact rule | 43.3 | 52.8 | |
| curve25519-voi's batch verifier, 1,024 | 15.3 | 21.7 | 2.8x |
| Own equation: one term for each distinct key, small order tested on the encoding, wide accumulators | 10.7 | 14.6 | 1.43x |
| Cache of decompressed keys (2 MiB) | 9.1 | 9.7 | 1.17x |
| Batches of 4,096 | 7.9 | 8.5 | 1.16x |

The accumulators alone (512-bit sums, reduced once for each key) gave 9.2 to 8.9 µs at best and 14.5 to 13.9 at the median,
in 48 concurrent runs of each version. That is close to the noise.

| Batch size | 4 | 64 | 256 | 512 | 1,024 | 2,048 | 4,096 |
|---|---|---|---|---|---|---|---|
| Best | 23.8 | 14.3 | 10.7 | 9.7 | 9.1 | 8.1 | 7.9 |

The first guess was 2,048. In an earlier run 8,192 was 4% cheaper than 4,096, for twice the memory and delay.

What remains, by profile: decompressing `R` (a third; one square root that cannot be shared), the multiscalar
multiplication (45%), and keys that miss the cache (9%).

## In replay

`BenchmarkAdvance`: the last 200,000 transactions of a generated chain, cold caches, µs a transaction, three runs.

| Signatures | 13 transactions a ledger | 260 a ledger |
|---|---|---|
| Exact rule, 1 thread | 67.1, 69.1, 71.9 | 76.6, 82.4, 85.9 |
| Batches, 1 thread | 25.2, 25.6, 28.5 | 19.6, 21.7, 24.7 |
| None (for comparison), 1 thread | 9.1, 9.7, 9.7 | 7.2, 8.0, 10.2 |
| Batches of 4,096, 8 threads | 23.6, 24.7, 25.4 | 8.9, 10.4, 10.5 |

A light checkpoint has about 930 signatures, less than one batch, so eight threads gained nothing there. Dividing a call
among all idle threads gave 13.9 to 17.3 µs. But local workers get about four times their share of the cores as threads,
so in the main job that would have bought no time for up to a fifth more CPU. A call is now divided into one batch for
each four threads: 24.1 µs at 4 threads, 17.5 at 8 and 13.9 at 16 (medians).

## Rejected

- **64-bit coefficients:** 7.9 against 8.9 µs at best, 11%. A forged signature would pass with probability 2^-64 for each
  batch. That is probably enough, but an audit should not have to accept a non-standard parameter for this gain.
- **Expanded keys** (1.5 KB each): the library uses their tables only below 190 points. A decompressed point takes 160 bytes.
- **Replaying only the failed ledger:** not built. A hint collision or an invalid signature is rare, because consensus
  admits only signed transactions. The cost is that such a checkpoint runs twice, the second time at the exact rule's
  speed and with a cold entry cache.

`Options.TrustSignatures` lets the generator skip verification of the signatures that it has just made. The replay engine
ignores it.
