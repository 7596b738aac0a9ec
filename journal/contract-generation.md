# Generating ledgers from protocol 20 on

## The problem

About 42% of the public network's transactions are at protocol 20 or later, and the generator stopped at 19. Proving meta had
run only on recorded samples of a few ledgers and on short test chains, so nobody knew its speed, its memory or its requests at size.

## What the public network looks like

All 41 recorded public ledgers at protocols 20 to 30, 11,072 transactions, in canonical form (measured):

| | Count | Envelope bytes | Signatures | Fee bumps | Meta bytes | Failed | Changes | Events |
|---|---|---|---|---|---|---|---|---|
| Classic | 9,585 | 581 | 2.07 | 6% | 2,577 | 46% | 10.6 | |
| Soroban | 1,487 | 1,169 | 2.01 | 94% | 3,987 | 24% | 6.2 | 0.68 |

89% of the calls are `plant`, `work` and `harvest` of one game. A ledger compresses to 582 bytes a transaction as its producer wrote it, and to 522
without diagnostic and classic events. The sample is small and uneven: one ledger has 8.6 signatures a classic transaction, and without it the mean is 1.78.
Ledgers with evictions have 1,000 or more of them, and most have none.

## Options

| Option | Verdict |
|---|---|
| Run the Soroban host | It is Rust, and the project has no cgo. The node never executes a contract either, so it would test nothing more |
| Write meta, and let the prover compute the hashes | Shortest, but the two would then agree by construction |
| A call states its effects, and a separate closer applies them | Chosen |

`engine/contractsim` uses the replay engine's entry cache and classic operations, and the bucket list. It has its own eviction scan, restoration, fees, set and meta encoders.
It imports neither `engine/meta` nor `stellar/ledgermeta`. The same author read the prover before writing it, so a shared misreading of stellar-core remains possible.
That is why outside programs check it too, and why the prover is also tested on recorded ledgers.

The planner runs ahead of closing and knows no state. The closer therefore decides the outcome: a call that touches an expired entry without restoring it fails with
`ENTRY_ARCHIVED`, and one that overdraws a balance traps. An error in the planner's model of TTLs thus gives a failed transaction, never an invalid chain.

Values are concatenated as XDR bytes. The SDK's structures were not tried for this. The closer keeps the parts of the meta, and the goroutines that compress it assemble it.

## Calibration

The first version missed two of the seven figures by more than 25%:

| Figure | Public | First | Change | Now |
|---|---|---|---|---|
| Classic signatures | 2.07 | 1.19 | From protocol 20 traders send offers and arbitrage through channel accounts, as the limit of one transaction a source makes real ones do | 1.81 |
| Soroban meta bytes | 3,987 | 2,778 | The game's instance, which most calls rewrite, holds 22 more addresses | 3,766 |

Classic meta was 3,475 bytes in 41 ledgers of a longer chain, against 2,577. Classic transactions had failed as often as all transactions. Now calls fail two thirds
as often as the mean and classic transactions make up the rest, which is nearer to the public 24% and 46%, and lowers the classic meta.

## Checks (measured)

- The prover gives every ledger its hash and every checkpoint its state file, and the SDK's `VerifyEvents` accepts every ledger, on five chains of the tests.
- Release ad0d03ff and this version sync `mainnet-small.json` to the same content digest, with `proven_meta` from the upgrade to 20 on.
- Horizon (the newest source of stellar/stellar-horizon in January 2027, with PostgreSQL) reingested ledgers 9,152 to 12,000 of that lake, 42,394 transactions, without a warning.
  `ingest verify-range --from 9215 --to 11967 --verify-state` reported "State correct" for 25,522 entries, and derived 2,121 `contract_credited` and 2,112 `contract_debited` effects.
- `small.json` and `public-small.json` give the same files as before.

The checker had assumed `LedgerCloseMeta` V0 and digests over the served form of meta. At protocols 20 to 22 the served form differs from the hashed one.
The first 24 simulated runs on such chains found a `sync.Mutex` that the remote eviction scan held across requests.

## Left out

Protocol 23's outdated archival and its repair, frozen keys, dropped sets, diagnostic events, and the limit of one classic transaction a source.
The last would have changed how the planner models every popular account.
