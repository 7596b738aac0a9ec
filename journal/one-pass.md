# The CPU time of a sync with format 3

Figures are measured on a shared 32-core AMD EPYC at a load of 100 to 400, unless they say projected. The release is ad0d03ff. The chain is `public.json` cut to 2M transactions.
The machine has no instruction counters, so two versions always ran side by side: whole syncs with three workers each, and benchmarks on three dense segments as threads' CPU time.
Compare only the numbers of one cell.

## The problem

[Format 3](ledger-codec.md) and the new index keys took a sync to 1.22 to 1.33 times the release's core-seconds. The goal was 0.85. **It is missed: 1.08 to 1.12.**

In percent of a sync: the codec 21, applying 16, signatures 14, the index and the derivation check 11, merges and fresh buckets 10, downloads 4.5, the running digest 3.4 and parsing 3.3.
Even a codec that cost nothing would have left about the release's time, so the goal also needed gains in code that two rounds had tuned.

## Each change

| Change | Before and after | Of a sync |
|---|---|---|
| The engine's trace gives the apply order, and says that the small buckets need no check | 115.9 and 111.5 core-s. All 196 segments had the same bytes | 3.8% |
| Of that, the encoder's hashing | 9.09 and 8.10 µs a transaction | |
| Masks of changed words, number patches chosen without branches, terms beside their content, tables without pointers. Not timed apart | 8.10 and 6.77 | Projected 3% |
| The bases of 16 transactions are read ahead; owners and issuers enter the filter from fixed offsets. Not timed apart | 7.02 and 6.73 | Projected 0.7% |
| Dictionaries start small and grow | 11.91 and 11.62, sharing a core; 0.14 bytes more | Projected 0.4% |
| 2,048 recent numbers instead of 4,096 | 11.62 and 11.25; 0.10 bytes more | Projected 0.5% |
| Bases from 128 bytes instead of 160 | 7.10 and 7.25; 0.46 bytes less | Costs 0.4%, projected |
| Frequent envelopes and results are measured without the SDK | The index: 4.01 and 3.76. The codec and the download use it too | Projected 1% |
| The index keeps the entry key of recent accounts, and sorts by insertion | 3.76 and 3.74; the best rounds 3.37 and 3.25 | Within the noise |
| No second hash of a set that the mirror pool has verified | Not timed; it was half of the 1.05% of that function | Projected 0.5% |
| Separate workers get the long time slices of local ones | A whole sync on one core: 100.1 and 93.8 core-s, with equal samples of square roots | 6%, only for separate workers |
| The decoder's memo is indexed by position instead of a hash | A segment's check: 11.54 and 10.78; 13.22 and 12.68. A lone ledger gains nothing | None |

The time slices are not in the ratios below, since `sync` had them already.

## What a trace may claim

The replay engine writes the meta and the fresh bucket from one undo log, and from protocol 12 no merge has shadows. So the net changes of the meta are the small buckets, and netting them again only tests the engine.
A defect there would now give a bucket that cannot be derived, instead of a patch. `verify` and every clone would report it, and the archives still have the bucket.
Tests compare segments with and without traces byte for byte, on a generated chain and on three that stellar-core closed.

A trace is in the batch, not in the ledger, and names the slice of meta that it describes. A worker that replaces a ledger's meta with the stitched one therefore voids it without knowing of it.
A span with traced ledgers before untraced ones is stored whole. That happens only where the method changes.

## Against the release

| | Release | Now | Ratio | Goal |
|---|---|---|---|---|
| Sync, core-s of all roles | 94.3; 101.2; 98.5 | 105.4; 109.4; 110.4 | 1.12; 1.08; 1.12 | 0.85 |
| The same for `mainnet.json` cut to 2M, once | 110.5 | 116.4 | 1.05 | |
| Node, MB | 1,312; 1,603 | 721; 853 | 0.55; 0.53 | 0.55 |
| `verify`, the store's core-s | 23.0; 22.2; 21.3 | 30.8; 28.8; 26.0 | 1.34; 1.30; 1.22 | 1.25 |

Content digests were equal. The memo's gain does not show in `verify`, whose pairs before it gave 1.28 and 1.33.
An uncached excerpt of one account takes 46 to 59 µs on these segments, of which two fifths are reads of pages. The 130 µs of a page of 100-operation transactions were not measured again.

A `proven_meta` transaction takes about 34 µs to prove, by its share of a profile, and a projected 65 to 70 with its download, its merges and the writer. **The goal of 45 is missed.**
The check of effects is half of the proof, and the SDK's decoding half of that. Lookups are a fifth, probably because the entries of one contract share a prefix and are bisected by their parsed keys.
[Summaries](meta-effects.md#one-pass-and-summaries) later took it to a projected 55.

## What did not help, or was not built

| Attempt | Result |
|---|---|
| The first guess, that half of the encoder is cache misses | By lines of the profile a quarter, and reading ahead costs half of what it saves. The rest is flat: 15 values and 58 patches a transaction |
| Reading a proven ledger's entries ahead, in commit 95fca967 | Lookups fell from 4.3% to 2.9%, and it cost 1.6%. Removed |
| Reading 48 transactions ahead; half the planner's cells | 7.40 and 7.01 µs against 7.10 |
| Keeping parsed scripts from one ledger of a scan to the next | 11.56 against 11.54 |
| A test for one loaded page before the loop of a load | 48 against 50 µs an excerpt, within the noise |
| Change lists and parsed envelopes in the trace | Not built. The index and the codec still walk the meta once each. Measuring its entries was 1.5% of a sync, and the first touch of the meta would remain |
| Traces from the prover | Not built. Its buckets need patches, so only the hashing would go: a projected 1 µs |
| A profile-guided build, from the workers and the store of a sync of `mainnet.json` | 115.4 core-s against 114.1 on `public.json`, side by side, where the release took 102.5. The first build took 4.7 core-minutes. This is the third such result |
| Go's `simd` experiment | Not tried. It needs `GOEXPERIMENT`, so a plain build would gain nothing, and it has no IFMA |
| Wider windows for the signatures' multiplication | Counted, not built: 7% fewer additions, or 0.4% of a sync, for our own copy of the library's algorithm |

What remains above the release is the codec, at about 17% of a sync where MinLZ was 9%, and the new index keys. Signatures, SHA-256 and inflate are a quarter, in libraries.
[The codec's entry](ledger-codec.md#ruled-out-before) has the figures for assembly, a witness and erasure coding.
