# The commands besides sync

## Problem

Only `sync` had been timed, and only on the standard chain. docs/performance.md has the present times on other chains.
On `bench/scenarios/waves.json`, `export` is 6.9 times its floor, `generate` 6.2 and `verify` 3.4.

## Garbage collection in export and scan

`GODEBUG=gctrace=1` showed 74 collections in a 3 s export and 45 in a 2 s scan, against 3 and 4 with `GOGC=800`. A higher
`GOGC` would also multiply the large heap of a dense archive, so both commands add up to 256 MiB of untouched ballast
instead (f33cc83). Measured seconds, median (range) of three alternating rounds on a quiet 32-core machine:

| Command and chain | Before | After |
|---|---|---|
| `scan`, waves | 2.40 (2.38-2.49) | 1.52 (1.47-1.56) |
| `scan`, empty | 0.56 (0.53-0.58) | 0.61 (0.56-0.62), with 13% less CPU |
| `export`, waves | 4.51 (4.31-4.57) | 4.06 (3.84-4.32) |
| `export`, empty | 1.13 (1.07-1.21) | 0.86 (0.78-0.92) |

`generate` used the same CPU time with `GOGC=800`, and was left alone.

## Gaps that remain

- `export` uses 58 core-seconds with the store, against 19 to inflate and hash, and keeps 14 of 32 cores busy.
- `verify` spends 54% of its CPU in inflate, 15% in SHA-256 and 11% in rebuilding the index, and keeps 19 cores busy.
- `generate` closes ledgers on one goroutine: 43% applying transactions, 33% adding bucket batches, 11% encoding sets.
  No single part dominates, and the engine is the workers' own.
- `scan` over HTTP is 1.86 times as fast as stellar-archivist at `-c 512`, below the goal of 2. It takes 2.5 s against 0.8 s
  from a directory, with 128 requests in flight. A higher concurrency was not measured.
