# Index keys for memos, holders and events

**Problem.** Deposits by memo needed 300 pages decoded on the client, an asset's holders could not be listed, `getEvents` had
no index, and history missed accounts whose balance changed. New keys may add at most 10% to sync time and stored bytes.

## Options

| Question | Options | Choice |
|---|---|---|
| Memo | By memo alone, intersected with the account; by account and memo | By both. An airdrop's memo is in millions of ledgers, so alone it selects nothing |
| Holders | Scan the buckets of a checkpoint; a second key at every change of a trust line; a key at its creation | At creation. Its suffix is the start of the line's own key, so the batched search for balances finds the rest |
| Classic events | Derive and index every topic; index only what other keys lack | One key for each asset that a ledger touches. Addresses are already under account and entry keys |
| Topics | With their index in the event; without | Without: an address is one key as sender and as recipient, and the query confirms each hit anyway |

Only the choices were built; the other options were rejected by reasoning, not by measurement.

The first holder key replaced half of the trust line key's suffix by the asset's digest, so that either key gave the other. That would
have made past balances unavailable while a format 1 index is rebuilt. The trust line key stayed, and the search takes a range of suffixes.

An event can name the owner of a crossed offer whose balance did not change, since a trade may have amount 0. So the account key is also
added for each changed offer. A test derives every event of the recorded ledgers and requires a key for its contract and for each topic.

## Measured

Building runs of 256 ledgers on one core of a loaded machine, old and new rules alternately, three times each.

| Ledgers | Run bytes a transaction, old and new | µs a transaction, old | new |
|---|---|---|---|
| `public.json`, 1,024 ledgers | 51.6, 53.1 | 3.6, 4.2, 3.8 | 4.3, 4.3, 5.4 |
| Public network, protocol 19, 5,574 transactions | 72.4, 81.7 | 4.2, 3.6, 3.4 | 4.4, 4.4, 5.6 |
| Public network, protocol 26, 3,993 transactions | 66.8, 73.4 | 4.7, 3.9, 3.5 | 5.6, 5.5, 6.5 |

The compressed blocks of the real ledgers have 500 and 569 bytes a transaction, so the keys add under 2% even without buckets.
Short real samples overstate this, because few keys repeat. The workers of a sync of `public.json` to ledger 279,999 used about 48 µs a
transaction, so the keys add about 1% to 3% of their CPU time (projected; no whole sync was timed with and without them).

Whole syncs, against a build without the memo, muxed ID, holder and event keys and the account keys from meta. The machine had a load of 50 to 145, and alternated runs
varied by more than the difference. So both builds also ran at the same time on the same four cores, which gives them the same noise.

| Chain | Stored bytes | CPU time, run together | Seconds, alternated: without; with |
|---|---|---|---|
| `large-state.json` to 16,000 | +3.0% (index 128 to 164 MB) | +2.9, 5.0, 5.9% | 25.2, 22.7, 27.4; 25.9, 27.9, 25.8 |
| `public.json` to 250,000 | +0.2% (55 to 58 MB) | +0.5, 3.0, 4.5, 5.5, 11.9% | 30.0, 30.5, 29.2; 30.2, 34.1, 34.0 |
| All of `public.json`, 16 workers on 32 cores | Below the variation of the index, which is 5% of all | | 72.5, 76.5, 76.1; 76.9, 79.7 |

The median cost is 5% of the CPU time, about twice the projection.

# Rules 3: roles, lists and packed blocks

**Problem.** Horizon's pages cannot end early, and a market maker with 9 payments had transactions in 19,012 ledgers. Auditors need an account's offers and data entries, claimable
balances, contract tokens and an asset's supply. The whole node had to shrink at the same time, and the rules may change only once, since each change rebuilds every index.

## Options

Only the choices were built. The others were rejected by estimates.

| Question | Options | Choice |
|---|---|---|
| An account's payments, operations and transactions, with and without failed ones | Six keys; one key for each combination of roles; flags on the existing entry | Flags. Six keys would multiply the entries, and a key for each combination needs six cursors a run. Each fence has the union of its block's flags, so 7 payments among 200,000 ledgers take under 20 reads |
| Whether an envelope succeeded | Hash each envelope to find its result; use the source account that the meta changes before the operations | The source. It errs only if one source has a failed and a successful transaction in one ledger |
| Where Horizon's rule lives | One function for the index and the API; the exact rule in the API, and a superset in the index | The second: the exact rule needs decoded transactions. A test compares them on every recorded ledger: 185,731 hits, none missing, and 1 in excess |
| A member of a list | The creating ledger alone; 128 bits of its key; 32 bits, with creations and removals | 32 bits. The ledger alone costs a read for each entry that ever existed, and 128 bits cost about 60 bytes for each claimable balance. More creations than removals reveal a live entry even if two share a member |
| Merging an account's key with that of its entry | | No. It would save about a fifth, but past balances would be unavailable until an old index is rebuilt |
| Bits of a digest | 61 everywhere; 45 where a search yields every candidate | 45. One search in 3,000 reads a wrong ledger at full size. Keys of entries keep 61 bits, since a search for the newest change takes one candidate |

Reading the exact rule showed a participant that the first version missed: a revocation of pool shares creates claimable balances for the sponsor of the trust line, whom the envelope does not name.
No recorded ledger had shown it.

## Measured

Rules 2 and rules 3 alternately, three times each, on the same stored ledgers. Times are the thread's CPU time on a machine with a load above 100. "Merged" is all runs in one file, without parity.

| Ledgers | Bytes a transaction in uploads | Merged | Build, µs a transaction | One merge, µs a transaction |
|---|---|---|---|---|
| Generated, classic, 2M transactions | 47.2 to 31.0 | 32.6 to 21.8 | 3.7 to 3.9; 4.5 | 0.41 to 0.44; 0.65 to 0.78 |
| Generated, protocols 1 to 30, 2M | 58.0 to 37.0 | 36.7 to 24.3 | 3.9 to 4.3; 4.9 to 5.1 | 0.43 to 0.51; 0.71 to 0.97 |
| Public network, protocol 19 | 81.7 to 61.2 | | 2.3 to 3.1; 2.8 to 3.1 | |
| Public network, protocol 22 | 102.5 to 79.0 | | 2.9 to 3.8; 3.4 to 5.0 | |
| Public network, protocol 26 | 73.3 to 47.3 | | 3.4 to 4.0; 3.7 to 6.8 | |

The times are those of rules 2, and after the semicolon those of rules 3. The recorded samples are short, so few keys repeat, and they were timed by the wall clock.

The merged classic index by kind, in bytes a transaction without filters, before and after: hashes 13.5 and 5.6, accounts 4.4 and 2.8 with their flags, entries 8.4 and 5.1, trust lines 2.5 and 1.6,
the rest 1.1 and 0.5, and the new lists 3.3. So packing alone gives 0.57 times the bytes, and the lists bring that to 0.67. The price is about 0.7 µs a transaction for the build and 0.3 for each merge.
The profile is flat: no function of the codec has more than 3%.
