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
