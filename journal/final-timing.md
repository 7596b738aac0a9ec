# Every command and route against the release

Figures are measured. The release is ad0d03ff, and "now" is 39ef9dc5, which has the three changes below.

## Method

Both versions ran on the same five cores of a 32-core Intel Xeon virtual machine, with ext4 on a virtual disk. Other work kept the machine at a load of 15 to 160, and at times used these cores too.
So CPU time is the more reliable figure, and the same run varies by up to a fifth. Each figure is the median of three rounds in which the versions alternated, and parentheses hold the range.

| Chain | Seed | Ledgers | Accounts | Transactions |
|---|---|---|---|---|
| Small | 90417 | 6,000 | 6,000 | 71,319 |
| Large | 66103 | 70,000 | 400,000 | 2,220,978 |

Nothing was tuned on them. They have the upgrades of `mainnet.json` up to protocol 30, the mix `public`, `zipf` 1.25, `failed_tx_fraction` 0.28 and `contract_fraction` 0.3. The `load` has two bursts. It is this curve times 0.3 and 0.8:

```json
[[0, 0.2], [0.15, 2], [0.3, 20], [0.42, 70], [0.43, 240], [0.44, 35], [0.6, 45], [0.75, 30], [0.86, 90], [0.87, 200], [0.88, 60], [1, 75]]
```

Each version synced its own node from directories, with one coordinator, one store and five workers. A command's CPU time includes that of the node's processes meanwhile.

For the routes, each round restarted the node, so its caches were empty and its files in the page cache. One client sent 5 to 300 requests for each route, one at a time, and the figure is the store's mean CPU time.
*First* requests have distinct keys, with ledgers drawn by their number of transactions. All routes share the store's caches, so some first requests find a cached ledger, more so on the small chain.
*Repeated* requests draw from the same keys with a Zipf exponent of 1.2.

Not timed: streams, `/v1/verify` and `/v1/clone` apart from their commands, `/horizon/accounts/A/data/KEY`, `demo`, the `sim` commands, `state entries`, `state claimable-balance`, and the commands for members, secrets, settings and upgrades.

## Answers

All syncs, clones and restores of a chain and an engine gave one content digest. Statements, trust lines, ledgers by time and proofs were equal byte for byte, and exported archives had equal sizes.
The first replies of the first round were compared field by field, 3,682 pairs. Apart from new fields, two things differ, and the changelog lists both: the meta of protocols 20 to 22, and `is_authorized` of pool shares.
The output of `balances` differs too; it has that column, and was not compared further. Routes that the release lacks were checked only for their status.

## What was fixed

### A restore replayed from genesis again and again

The large chain first had 56,000 ledgers. A merge from before protocol 12 is then pending from ledger 32,768 to beyond the end, so a restore replays that part, [as documented](../docs/backup.md).
Without a mirror that should be one sequential replay. It took the release 154 s and 306 core-seconds, against 33 s for a whole sync. The code before the fix was stopped after about 290 s, at ledger 50,943.

Idle workers split the only lease that could run, and their parts failed for lack of a snapshot. The first worker should then continue at the end of its shortened lease, with the session that it keeps.
But the store reports the last segment before the worker reports that session. In that moment the scheduler saw committed segments and no usable snapshot, and gave the range to another worker, from genesis.
A sync without faults never shows this. A range for which the mirrors lack every snapshot can.

| Option | Result |
|---|---|
| Do not go back to an earlier snapshot while a lease ends just before the range | Not built. The stores' report has by then shortened or cancelled that lease |
| The worker with the session takes over a lease that is still repeating committed segments | Chosen. It corrects the choice in whichever order the reports arrive |
| Also keep that worker from the other cuts | No gain in the scheduler's harness. Removed |

| | Before | After |
|---|---|---|
| The harness, emulated: ledgers replayed for 100,161 missing ones | 214,848 | 100,161 |
| The small chain with 14,000 ledgers, seconds; core-seconds | 10.8 to 14.5; 21 to 26 | 6.7 to 7.2; 18 to 19 |
| The chain of 56,000 ledgers, once | Over 290 s | 63 s; 167 core-seconds |

The rest is the sequential replay of 1.3M transactions. The run before the fix met a higher load, but its log shows the repeated starts. The large chain was then lengthened, so that the tables time a whole clone.

### A statement used 1.6 cores

With less CPU time than the release, the statement of the busiest account took longer. The store's cache of pages held a block's mutex while it decoded an excerpt. The 16 parallel reads of a page are neighboring ledgers, mostly of one block.
Now the mutex covers only the read of the file, and a loaded page is never written again. Then half of the remaining time was the command, which decodes each page before it has the next cursor.

| 569,856 rows | Seconds | The same while the five cores were shared |
|---|---|---|
| Before | 10.7 (10.6-12.1) | 12.0 (11.2-14.6) |
| Excerpts of a block in parallel | 7.3 (7.2-7.8) | 11.3 (9.9-12.8) |
| And the faster JSON decoder | 6.4 (6.3-6.6) | 9.5 (8.3-11.6) |

I expected the decoder to cut the command's CPU time to a third, as for a page of ledgers. It went from 3.7 to 2.8 core-seconds. It also reports another offset for a number that is cut off, so a truncated reply would
no longer have been retried. A new test of every prefix found that before the commit.

## Commands

Cells of the small chain are seconds and core-seconds. The ratio is of the large chain's core-seconds. Its 20 accounts happen to include one as busy as the busiest.

| Command | Small: release | Now | Large, seconds: release | Now | Large, core-seconds: release | Now | Ratio |
|---|---|---|---|---|---|---|---|
| `sync` | 1.86; 5.6 | 1.62; 5.8 | 26.3 (26.2-26.8) | 24.5 (24.5-28.8) | 130 (129-132) | 121 (121-141) | 0.94 |
| `sync --engine meta` | 1.86; 6.2 | 1.67; 5.4 | 29.9 (27.2-35.8) | 25.5 (25.4-26.9) | 147 (134-166) | 125 (125-131) | 0.85 |
| `sync --engine none` | 0.84; 2.33 | 0.79; 2.52 | 8.6 (8.5-8.9) | 9.0 (8.9-9.6) | 41.4 (41.1-43.0) | 43.5 (42.7-45.1) | 1.05 |
| `sync` of a synced node, until it is synced | 0.42; 1.13 | 0.45; 1.33 | 0.87 (0.77-0.89) | 1.65 (1.47-1.86) | 2.34 (2.04-2.34) | 3.9 (3.7-4.4) | 1.69 |
| Clone, with the source | 0.65; 2.23 | 0.80; 2.86 | 8.6 (8.0-8.9) | 11.2 (10.3-11.2) | 40.1 (38.0-41.3) | 53.0 (47.9-53.9) | 1.32 |
| Restore | 0.62; 1.93 | 0.91; 2.52 | 8.1 (7.1-8.4) | 9.8 (9.6-11.1) | 38.8 (32.7-40.1) | 47.0 (46.5-52.7) | 1.21 |
| `backup` | 0.12; 0.21 | 0.08; 0.16 | 1.62 (1.49-1.95) | 1.21 (1.09-1.32) | 3.9 (3.5-6.0) | 2.76 (2.15-4.6) | 0.70 |
| `backup` again, which rereads it | 0.28; 1.06 | 0.40; 1.57 | 4.9 (4.9-5.1) | 7.3 (6.8-7.9) | 23.5 (22.9-24.1) | 35.4 (33.0-38.4) | 1.50 |
| `verify` | 0.25; 0.93 | 0.35; 1.43 | 4.9 (4.6-5.1) | 7.5 (7.2-8.0) | 23.7 (22.2-24.8) | 36.6 (35.3-39.3) | 1.55 |
| `verify --backup` | 0.26; 1.03 | 0.36; 1.46 | 4.9 (4.4-5.1) | 7.1 (6.8-7.2) | 23.5 (21.0-24.7) | 34.1 (32.9-34.6) | 1.45 |
| `scan` of the archive | 0.25; 0.87 | 0.22; 0.89 | 5.1 (4.9-5.3) | 5.3 (5.1-6.0) | 24.6 (24.0-25.9) | 24.9 (24.2-28.3) | 1.01 |
| `export` | 0.83; 3.1 | 0.95; 4.2 | 17.9 (17.9-20.1) | 22.5 (21.1-23.5) | 87.6 (86.7-98.5) | 110 (103-116) | 1.25 |
| `export` as a lake, 64 ledgers a batch | 0.62; 2.52 | 0.68; 2.80 | 11.6 (11.0-12.5) | 13.5 (13.4-14.3) | 55.5 (53.1-58.7) | 65.1 (64.1-69.6) | 1.17 |
| `export` as Parquet, the last tenth of the ledgers |  | 0.93; 1.18 |  | 7.1 (6.3-7.8) |  | 32.1 (28.1-35.8) |  |
| `statement` of the busiest account | 0.70; 1.89 | 0.57; 1.64 | 10.2 (8.9-10.5) | 6.9 (6.8-7.3) | 27.6 (24.4-28.5) | 16.0 (15.2-16.5) | 0.58 |
| `statement` of 20 accounts |  | 0.18; 0.52 |  | 6.9 (6.3-7.0) |  | 15.8 (14.4-16.4) |  |
| `statement --memo`, without a match | 0.03; 0.04 | 0.02; 0.03 | 0.03 (0.03-0.03) | 0.05 (0.05-0.05) | 0.04 (0.04-0.04) | 0.03 (0.03-0.03) | 0.75 |
| `balances` of 1,500 accounts in the past | 0.08; 0.16 | 0.07; 0.18 | 0.16 (0.14-0.16) | 0.16 (0.13-0.17) | 0.47 (0.44-0.50) | 0.55 (0.46-0.57) | 1.16 |
| `holders`, trust lines | 0.03; 0.05 | 0.03; 0.05 | 0.07 (0.06-0.07) | 0.09 (0.09-0.10) | 0.15 (0.14-0.17) | 0.29 (0.28-0.34) | 1.88 |
| `holders --kinds all` |  | 0.06; 0.12 |  | 2.05 (2.02-2.55) |  | 6.4 (6.3-7.9) |  |
| `supply` |  | 0.06; 0.11 |  | 1.39 (1.36-1.51) |  | 3.5 (3.5-4.1) |  |
| `check` | 0.07; 0.18 | 0.06; 0.18 | 0.19 (0.17-0.19) | 0.17 (0.15-0.19) | 0.65 (0.58-0.65) | 0.63 (0.51-0.63) | 0.98 |
| `status` | 0.03; 0.05 | 0.02; 0.03 | 0.03 (0.03-0.04) | 0.02 (0.02-0.02) | 0.05 (0.04-0.05) | 0.03 (0.03-0.04) | 0.72 |
| `audit --no-verify` | 0.03; 0.04 | 0.02; 0.03 | 0.04 (0.03-0.04) | 0.03 (0.03-0.03) | 0.06 (0.05-0.06) | 0.04 (0.04-0.04) | 0.69 |
| `digest` |  | 0.02; 0.04 |  | 0.02 (0.02-0.02) |  | 0.03 (0.03-0.03) |  |
| `ledger` | 0.03; 0.05 | 0.02; 0.03 | 0.04 (0.03-0.04) | 0.02 (0.02-0.02) | 0.05 (0.04-0.05) | 0.03 (0.03-0.04) | 0.63 |
| `proof create` | 0.04; 0.05 | 0.03; 0.04 | 0.04 (0.04-0.04) | 0.03 (0.03-0.03) | 0.06 (0.05-0.06) | 0.04 (0.04-0.04) | 0.68 |
| `proof verify` | 0.03; 0.04 | 0.02; 0.02 | 0.03 (0.03-0.03) | 0.02 (0.02-0.02) | 0.04 (0.04-0.04) | 0.03 (0.03-0.03) | 0.67 |
| `state offers` |  | 0.06; 0.13 |  | 0.02 (0.02-0.02) |  | 0.03 (0.02-0.03) |  |
| `state signers` |  | 0.02; 0.03 |  | 0.02 (0.02-0.02) |  | 0.03 (0.03-0.03) |  |
| `state data` |  | 0.02; 0.03 |  | 0.02 (0.02-0.02) |  | 0.03 (0.03-0.03) |  |
| `state claimable-balances` |  | 0.02; 0.03 |  | 0.04 (0.04-0.04) |  | 0.06 (0.06-0.06) |  |
| `version` | 0.03; 0.03 | 0.02; 0.02 | 0.03 (0.02-0.05) | 0.01 (0.01-0.02) | 0.03 (0.03-0.04) | 0.02 (0.02-0.02) | 0.62 |
| `init` | 0.03; 0.03 | 0.02; 0.02 |  |  |  |  |  |
| `mirror add` | 0.05; 0.06 | 0.03; 0.05 |  |  |  |  |  |
| `mirror remove` | 0.04; 0.05 | 0.02; 0.04 |  |  |  |  |  |

The large chain has 31 times the transactions of the small one. The whole-node commands took 17 to 28 times the CPU time. `holders --kinds all` took 54 times as much for 29 times the rows.

## Routes

Cells are the store's core-ms. Two numbers are the release's and today's. A route without a key has only repeated requests, which are in the columns of the first ones.
Most of the contracts drawn for `getEvents` on the large chain had no later event, so that row times an empty search.

| Request | Small, first | Small, repeated | Large, first: release | Now | Ratio | Large, repeated | Large, first: wall ms |
|---|---|---|---|---|---|---|---|
| `/` | 0.25; 0.26 |  | 0.29 (0.22-0.34) | 0.34 (0.24-0.36) | 1.16 |  | 0.43; 0.39 |
| `/healthz` | 0.18; 0.19 |  | 0.20 (0.18-0.25) | 0.18 (0.16-0.27) | 0.89 |  | 0.31; 0.24 |
| `/readyz` | 0.72; 1.25 |  | 0.76 (0.52-0.86) | 1.47 (1.22-1.61) | 1.94 |  | 0.98; 1.73 |
| `/metrics` | 1.11; 1.76 |  | 1.40 (0.96-1.46) | 2.10 (1.70-2.32) | 1.50 |  | 1.45; 2.22 |
| `/v1/status` | 0.71; 1.38 |  | 0.96 (0.74-0.97) | 1.61 (1.25-1.78) | 1.68 |  | 1.23; 1.98 |
| `/v1/watermark` | 0.17; 0.54 |  | 0.23 (0.15-0.24) | 0.76 (0.53-0.77) | 3.31 |  | 0.29; 0.89 |
| `/v1/timeline` | 0.60; 1.22 |  | 0.83 (0.64-0.85) | 1.56 (1.16-1.65) | 1.87 |  | 1.06; 1.85 |
| `/v1/openapi.json` | 0.20; 0.20 |  | 0.29 (0.24-0.30) | 0.32 (0.20-0.32) | 1.09 |  | 0.36; 0.40 |
| `/v1/clone/manifest` | 0.93; 0.93 |  | 1.41 (1.09-1.43) | 1.30 (0.90-1.32) | 0.92 |  | 1.45; 1.27 |
| `/archive/.well-known/stellar-history.json` | 0.69; 0.66 |  | 0.87 (0.80-0.94) | 0.85 (0.58-0.87) | 0.98 |  | 1.10; 1.00 |
| `/horizon/` | 0.69 |  |  | 0.96 (0.65-0.97) |  |  | 1.09 |
| `/horizon/fee_stats` | 0.65 |  |  | 0.87 (0.57-0.93) |  |  | 1.02 |
| `/horizon/health` | 0.52 |  |  | 0.73 (0.51-0.81) |  |  | 0.91 |
| `/v1/audit` | 2.42; 3.2 |  | 7.2 (6.7-8.9) | 9.4 (6.3-9.8) | 1.31 |  | 8.2; 9.8 |
| `getHealth` | 0.75; 0.60 |  | 0.81 (0.71-0.92) | 0.77 (0.60-0.82) | 0.95 |  | 1.04; 0.95 |
| `getNetwork` | 0.77; 0.61 |  | 0.87 (0.76-0.87) | 0.81 (0.70-0.88) | 0.94 |  | 1.08; 0.96 |
| `getVersionInfo` | 0.80; 0.66 |  | 0.89 (0.80-0.99) | 0.89 (0.64-0.96) | 1.00 |  | 1.10; 1.02 |
| `getLatestLedger` | 0.98; 0.97 |  | 1.60 (1.51-1.70) | 1.67 (1.10-1.70) | 1.05 |  | 1.78; 1.64 |
| `/v1/ledgers/N` | 0.52; 0.78 | 0.30; 0.35 | 0.97 (0.93-1.02) | 1.59 (1.13-1.90) | 1.63 | 0.54; 0.57 | 1.11; 1.46 |
| `/v1/ledgers?at` | 1.05; 1.34 | 0.92; 0.86 | 1.86 (1.69-1.87) | 2.52 (1.90-2.71) | 1.36 | 1.26; 1.51 | 1.94; 2.16 |
| `/v1/ledgers/N/transactions` | 2.60; 2.66 | 1.91; 1.88 | 4.9 (4.1-5.5) | 5.1 (4.3-5.4) | 1.04 | 3.7; 4.1 | 4.7; 5.0 |
| `/v1/meta`, 20 ledgers | 3.1; 4.7 | 1.08; 1.79 | 6.5 (6.3-7.2) | 11.9 (10.0-13.4) | 1.82 | 2.76; 3.5 | 7.6; 11.9 |
| `/v1/transactions/H` | 0.75; 0.57 | 0.48; 0.51 | 1.10 (0.92-1.17) | 1.07 (0.82-1.10) | 0.97 | 0.57; 0.69 | 1.10; 0.92 |
| `/v1/transactions/H`, absent | 0.73; 0.65 | 0.71; 0.65 | 0.81 (0.79-0.91) | 0.89 (0.75-0.89) | 1.10 | 0.83; 0.85 | 1.08; 1.02 |
| `/v1/accounts/A` | 1.19; 1.09 | 1.08; 1.04 | 1.83 (1.81-2.07) | 1.85 (1.80-2.07) | 1.01 | 1.96; 1.66 | 1.70; 1.62 |
| `/v1/accounts/A?ledger` | 0.48; 0.47 | 0.43; 0.45 | 1.19 (1.15-1.34) | 1.23 (1.21-1.51) | 1.04 | 0.87; 1.15 | 1.11; 1.05 |
| `/v1/accounts/A/offers` | 0.88 | 0.80 |  | 1.48 (1.39-3.0) |  | 1.39 | 1.48 |
| `/v1/accounts/A/data` | 0.81 | 0.79 |  | 1.51 (1.30-1.53) |  | 1.38 | 1.50 |
| `/v1/accounts/A/claimable_balances` | 1.27 | 0.97 |  | 2.15 (1.83-2.17) |  | 1.59 | 1.95 |
| `/v1/accounts/A/tokens` | 0.65 | 0.60 |  | 0.90 (0.84-1.88) |  | 0.83 | 0.98 |
| `/v1/accounts/A/transactions` | 10.0; 8.8 | 5.1; 5.2 | 37.6 (35.6-42.4) | 25.7 (23.4-29.8) | 0.68 | 22.2; 22.4 | 18.8; 16.5 |
| `/v1/accounts/A/transactions?order=desc&movements=true` | 9.2; 7.8 | 6.9; 8.0 | 40.6 (40.3-41.9) | 25.2 (24.6-26.9) | 0.62 | 24.3; 23.2 | 17.8; 12.5 |
| `/v1/accounts/A/statement` | 6.0; 4.6 | 3.6; 4.7 | 41.2 (38.9-41.4) | 20.5 (20.4-22.2) | 0.50 | 18.2; 17.3 | 13.1; 7.5 |
| `/v1/accounts/A/statement?memo=12345` | 0.70; 0.75 | 0.69; 0.65 | 0.82 (0.77-0.96) | 1.12 (1.03-1.17) | 1.36 | 0.84; 1.08 | 1.07; 1.22 |
| `/v1/balances`, 200 | 17.8; 21.4 | 15.8; 20.1 | 85.9 (81.1-94.3) | 79.8 (70.9-90.0) | 0.93 | 83.2; 74.3 | 25.1; 20.5 |
| `/v1/assets/S/holders` | 1.28; 2.17 | 1.31; 1.08 | 4.6 (2.31-5.0) | 5.8 (4.4-6.6) | 1.25 | 2.07; 3.3 | 2.89; 3.3 |
| `/v1/assets/S/supply` | 0.86 | 0.91 |  | 4.6 (3.1-4.7) |  | 3.9 | 2.62 |
| `/v1/claimable_balances/B` | 1.09 | 0.82 |  | 2.17 (1.74-2.76) |  | 1.14 | 2.03 |
| `/v1/entries` | 0.91 | 0.96 |  | 1.52 (1.23-1.54) |  | 1.32 | 1.51 |
| `/v1/liquidity_pools/P` | 0.98; 1.24 | 0.91; 0.92 | 1.53 (1.34-1.74) | 2.34 (2.12-2.64) | 1.52 | 1.32; 1.31 | 1.74; 2.24 |
| `/v1/contracts/C/balances` | 1.58 | 1.24 |  | 2.75 (2.58-3.3) |  | 2.56 | 2.42 |
| `/v1/contracts/C/balances/S` | 0.72; 0.66 | 0.69; 0.69 | 0.88 (0.83-0.94) | 0.87 (0.85-0.90) | 0.99 | 0.82; 0.88 | 1.09; 1.01 |
| `getLedgers`, 10 | 2.02; 3.1 | 1.24; 1.40 | 4.7 (4.4-4.9) | 8.7 (7.1-9.1) | 1.85 | 2.13; 2.18 | 5.1; 7.2 |
| `getLedgers`, 1 as JSON | 2.64; 2.60 | 2.07; 2.21 | 6.3 (5.9-7.4) | 6.3 (6.1-9.4) | 1.01 | 6.2; 5.8 | 6.3; 6.3 |
| `getTransaction` | 1.03; 1.04 | 0.97; 0.98 | 1.62 (1.49-1.65) | 1.33 (1.29-1.41) | 0.82 | 1.24; 1.20 | 1.46; 1.34 |
| `getTransactions`, 200 | 8.4; 10.8 | 2.53; 3.00 | 10.1 (10.0-12.1) | 12.6 (11.8-12.9) | 1.24 | 2.92; 3.4 | 11.1; 12.4 |
| `getEvents`, 100 | 2.99; 3.3 | 2.42; 2.70 | 4.5 (4.4-5.7) | 4.8 (4.6-4.8) | 1.06 | 3.3; 3.7 | 4.4; 4.1 |
| `getEvents` of a contract | 2.66; 3.2 | 0.69; 0.69 | 1.01 (0.99-2.59) | 0.89 (0.86-3.1) | 0.88 | 0.99; 0.84 | 1.21; 1.01 |
| `queryEvents`, 100 | 3.1 | 2.61 |  | 6.0 (4.6-6.1) |  | 3.4 | 4.5 |
| `getLedgerEntries`, 20 | 3.6; 4.2 | 3.3; 3.8 | 11.8 (11.2-13.2) | 8.7 (8.2-9.6) | 0.74 | 7.5; 7.1 | 4.8; 3.4 |
| `/horizon/ledgers`, 50 | 7.4 | 2.51 |  | 30.6 (24.3-35.0) |  | 3.9 | 9.9 |
| `/horizon/transactions`, 50 | 4.0 | 2.97 |  | 5.6 (5.0-5.7) |  | 3.6 | 4.8 |
| `/horizon/operations`, 50 | 1.96 | 1.76 |  | 3.4 (2.76-3.8) |  | 2.13 | 2.85 |
| `/horizon/payments`, 50 | 4.9 | 2.45 |  | 5.6 (4.7-5.8) |  | 2.74 | 3.4 |
| `/horizon/ledgers/N` | 0.43 | 0.26 |  | 1.22 (1.04-1.26) |  | 0.36 | 1.13 |
| `/horizon/ledgers/N/operations` | 0.86 | 0.64 |  | 1.79 (1.65-1.83) |  | 0.87 | 1.58 |
| `/horizon/transactions/H` | 0.46 | 0.37 |  | 0.76 (0.68-0.77) |  | 0.61 | 0.72 |
| `/horizon/transactions/H/operations` | 0.53 | 0.58 |  | 0.98 (0.86-1.00) |  | 0.83 | 0.92 |
| `/horizon/operations/O` | 0.34 | 0.34 |  | 0.65 (0.57-0.66) |  | 0.59 | 0.70 |
| `/horizon/accounts/A` | 1.01 | 1.11 |  | 2.07 (1.79-2.09) |  | 1.74 | 1.74 |
| `/horizon/accounts/A/payments`, 50 | 6.2 | 1.81 |  | 13.2 (12.6-14.7) |  | 2.34 | 5.9 |
| `/horizon/accounts/A/operations`, 50 | 6.0 | 1.98 |  | 14.2 (12.4-15.5) |  | 2.52 | 5.8 |
| `/horizon/accounts/A/transactions`, 50 | 9.4 | 10.2 |  | 17.9 (17.9-18.0) |  | 17.6 | 7.8 |
| `/archive/history` | 0.26; 0.25 | 0.20; 0.25 | 0.52 (0.48-0.60) | 0.44 (0.31-0.63) | 0.83 | 0.34; 0.30 | 0.58; 0.53 |
| `/archive/ledger` | 0.57; 0.56 | 0.56; 0.47 | 0.88 (0.83-1.02) | 0.94 (0.88-1.12) | 1.06 | 0.71; 0.79 | 0.90; 0.94 |
| `/archive/transactions` | 7.0; 7.4 | 7.5; 8.5 | 22.1 (20.3-25.7) | 25.4 (20.2-39.2) | 1.15 | 22.5; 30.0 | 22.2; 24.5 |
| `/archive/results` | 4.5; 4.9 | 3.1; 3.5 | 11.2 (10.8-11.6) | 14.8 (13.1-18.8) | 1.32 | 8.4; 9.3 | 11.3; 14.2 |
| `/archive/bucket` | 2.42; 4.2 | 0.54; 0.52 | 3.8 (2.49-18.7) | 12.9 (4.2-64.2) | 3.43 | 1.98; 2.02 | 3.6; 8.6 |

## Under load

`sim bench` sent 500 requests a second for 6 s with `--zipf 1.2`, from the same five cores, and found every reply correct. Cold dropped the store's files from the page cache after its start. Cells are the p99 in ms.

| Page cache | Version | `getTransaction` | 200 transactions | 10 ledgers | Past balance |
|---|---|---|---|---|---|
| Warm | 39ef9dc | 10.7 (9.7-10.9) | 32.6 (29.7-38.0) | 35.1 (28.2-40.1) | 12.3 (8.2-13.2) |
| Warm | ad0d03f | 9.4 (7.8-10.3) | 24.1 (20.8-39.4) | 21.1 (15.9-25.5) | 9.9 (8.4-10.8) |
| Cold | 39ef9dc | 11.6 (11.0-14.6) | 36.9 (31.2-37.0) | 37.8 (25.7-39.4) | 20.6 (17.0-23.2) |
| Cold | ad0d03f | 10.1 (9.1-16.7) | 31.1 (31.1-49.0) | 26.8 (17.2-29.5) | 19.5 (14.2-21.7) |

## What remains

| Gap | Cause | Why it stays |
|---|---|---|
| A sync takes 0.94 times the release's CPU time; the goal is 0.85 | [The codec and the new keys](one-pass.md) | Single pairs gave 0.80 to 1.07. Nothing new was tried |
| An uncached ledger costs 1.6 times, and several 1.8; the goal is 1.25 | Of one ledger's profile, decoding is 42% and reading its block 12%. No function of the decoder has over 5% | Even without the read it would be 1.4 times, projected |
| `verify` costs 1.55 times, a clone 1.3 and a restore 1.2 | Decoding is 36% of a check, and comparing the block's directory 12% | The price of half the bytes. A clone of this chain costs 0.44 times its replay |
| A first page of 50 Horizon payments costs 6 ms on the small chain and 13 on the large; the goal is 4.8 | Half is the excerpts, and half of that their pages. Records are 17% | The goal probably needs the index to name transactions, not ledgers: a change of format |
| `holders` costs 1.9 times | The index has only a hash of each holder, so the store decodes every transaction of the ledger that names the issuer | 0.6 ms a trust line; the same change would help |
| A small bucket from `/archive` costs 3.4 times at first | Presumably the decoding of its ledgers; it was not profiled | It is cached afterwards |
| Status, `/readyz` and `/v1/watermark` cost 0.5 to 0.7 ms more | The profiles show a round between the voters, of which the store is now one | It makes the read linearizable |
| A restart of the large node takes 1.65 s against 0.87 | The store rebuilds the index runs that it had only in memory | On the chain of 56,000 ledgers it took 2.0 s against 1.7 |
| A first page of 50 Horizon ledgers costs 31 ms | It decodes whole ledgers to count their operations | Skipping the meta would about halve it, projected. Not built |
