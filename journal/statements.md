# Statements that add up

**Problem.** A year-end statement needed a hand-written meta decoder. It must list every movement and equal the past balances, or fail.

## Where rows come from

| Option | Result |
|---|---|
| Differences of balances in the meta | Always adds up, but has no counterparty, and one row for twenty trades |
| The SDK's token transfer processor | 49.6 µs a transaction on real protocol 19 ledgers, and it links cloud clients. It has no pool shares, and before protocol 8 it charges the whole difference to the operation's source |
| **Movements from envelope and result, reconciled with the meta after each operation** | 17.1 µs on the same ledgers and loaded core (`BenchmarkMovements`). What is left over is an `adjustment` of the account that it happened to |

The processor is the oracle in tests. Derived events also equal, byte for byte, 21,360 that stellar-core recorded. The two oracles list the
sides of a trade in opposite orders; we follow stellar-core. In all recorded ledgers there are four adjustments, all before protocol 8.

Wrong guesses:

- An operation's result has the operation's type. stellar-core gives a passive offer the result of a sell offer.
- Meta is in the order of effect. From protocol 23 the parallel phase bumps every sequence number before any operation runs, so a later
  transaction's first change holds an older balance. Past balances now rank changes by stage, and statements skip those that keep the balance.
- CAP-67's events make a readable statement. They pass every hop of a path payment through the sender, in assets that it cannot hold.
  A statement has one debit instead.

A filtered statement takes each balance from the meta of its own ledger, so a memo's first page reads only the ledgers that it lists.
The byte order mark, which Excel needs for UTF-8, precedes an extra `account` column, so that naive readers find the others by name.

## Balances in bulk

One request for each account costs one search on every store and one ledger for each entry. Now 256 key sets share a call, and each ledger
is read once. The first version hashed every change of a requested account in every ledger that it read, which was 20% of the CPU time
because busy accounts change in all of them. It now tests the account and the ledger first.

## Measured

One store of `sync` on a 32-core machine that others kept at a load of 27 to 180, so wall times are upper bounds. The large chain has the
shape of `large-state.json` at a quarter of its size. Every answer is compared with the archive's buckets, or with the whole statement.

```sh
LEDGERSYNC_BENCHMARK_NODE=$NODE LEDGERSYNC_BENCHMARK_ARCHIVE=chain/archive go test ./internal/query -run '^$' -bench Audit/balances -benchtime 5x
```

| Goal | `public.json` | 6 million accounts |
|---|---|---|
| 100,000 movements a second | 250,000 and 222,000, of 5.2 million | 595,000, 406,000 and 491,000, of 7.2 million |
| Bounded memory: the store's resident size, with its 512 MiB cache | Level at 1.5 to 1.8 GB | Level at 1.4 to 1.6 GB |
| A memo's first page in 50 ms: median and p99 of 200 | 2.4 and 17 ms on that account; 6.4 and 46 ms on a deposit account | 4.4 and 8.3 ms |
| 10,000 past balances in 1 s: mean | 0.75, 1.02 and 0.73 s | 0.58 s, at worst 0.96 s, with 16 reads at once |

With 16 ledgers read at once, bulk balances on `public.json` took 1.27, 1.02 and 1.10 s, alternating with the runs above, which read 32.
Both use about 12 core-seconds a request, so the goal needs more than 12 free cores. On a shorter part of that chain, 42% of the time was
reading and decompressing whole ledgers, 25% index searches and 17% walking meta. Storing balances in the index would remove most of it, for
8 more bytes in each entry of a few bytes; it was not built.

The statement rates are those of the busiest account, which has many movements in each ledger. An account with one transaction in a ledger pays
for that whole ledger, so its rate is several times lower (not measured).

### At full size

The same benchmark on all of both chains, from memory-backed files, with 32 shared cores. The load average is in brackets.

| Goal | `large-state.json` | `public.json` |
|---|---|---|
| Statement, mean of 3 | 750,000 movements a second, of 29.9 million (26) | 155,000, of 5.2 million (56) |
| The store's anonymous memory afterwards | 1.1 GB | 1.5 GB |
| A memo's first page: median and p99 of 200 | 4.4 and 9.4 ms; 4.5 and 11.3 ms (29) | 2.5 and 16 ms; 4.7 and 37 ms on a deposit account (60) |
| 10,000 past balances: median and worst | 0.63 and 0.71 s of 5 (21) | 0.93 and **1.15** s of 9 (81) |

A request for balances on `public.json` takes 9 core-seconds: 47% reading and decompressing ledgers, 28% walking their meta and 15% searching the index. It got
about 10 cores. Reusing the block buffers, or ending the walk after the account's last occurrence, would each save about a tenth (projected).

### On four cores

A deployed store has four cores, on which the request took 1.8 s. The same four requests, whose replies had the same digest in every version, were repeated after each
change. Other tenants of the host moved the CPU time of one version by 20%, so each gain is taken from the profile, relative to decompression, which no change touched.

| Change | Core-seconds saved, of 6.5 |
|---|---|
| The store that holds a ledger extracts the entries, in a reused buffer, and does not cache the ledger | 1.0 |
| Only the transactions that contain a requested account are parsed | 1.4 |
| Key sets are sorted, and searched run by run, with one read for a partition's filter and one cursor | 0.8 |
| The transaction set is not copied out of the meta | 0.2 |

In three alternating rounds the four requests took 1.73 to 1.94 s and 6.1 to 7.0 core-seconds before, and 0.79 to 1.10 s and 2.8 to 3.7 after, at a load of 40 to 55 on the other cores.
Three more rounds on a new node gave 1.61 to 2.16 s and 0.71 to 1.06 s. The benchmark's own requests had medians of 0.95 and 1.07 s, and the command took 1.07 to 1.35 s, so **`public.json` is at the goal, not within it**.
On `large-state.json` three requests fell from 1.48 to 1.77 s to 0.73 to 0.89 s, and the command took 0.98 to 1.04 s.
Half of the rest is MinLZ's decoder, which is the floor for this format: the last change of an entry can be anywhere in its ledger. With several stores, the
decompression is now divided among them, and only entries cross the network; that was tested for its answers, but not timed.

To skip a transaction, its start must be known, and meta has no offsets. Searching for the entry's bytes is not safe, since a contract or a data entry can store a
forged one. A transaction's meta starts with its hash, which the results list, so one pass finds all hashes and the accounts. If each hash occurs once, it is the true start.
Otherwise, as when a pre-authorized transaction is consumed, the whole ledger is parsed. The pass reads one word in 28 bytes. Its first version probed an
open-addressing table for each word, and took 0.96 core-seconds, mostly in mispredicted branches; a 16 KiB bitmap in front of the table made that 0.45.

On the same cores the busiest account's statement had 137,000 movements a second, with the client on those cores too. A memo's first page took 2.6 ms at the median and 31 ms at p99 for that
account, and 6.1 and 50 ms for a deposit account, whose page is up to 200 ledgers. On `large-state.json` the figures were 360,000 movements a second, and 4 and 10 ms. Neither path was changed.

## In a spreadsheet

LibreOffice Calc 7.4 converted the CSV of all four commands, and 22 chosen memos, and each cell was compared with its field. No cell became a formula, and no row or
column moved. It showed the memos `007`, `1e5` and `1.10` as 7, 100000 and 1.1, and made a date of `2024-01-01`; such memos now get the apostrophe. It shows numbers with 15 digits, as
documented. Plain integers stay bare although the longest are rounded, since programs read IDs from them. Its batch converter ignores the byte order mark
unless it is given `--infilter=CSV:44,34,76`. Excel was not available.
