# Reading and writing archive files

**Problem.** Segments must not depend on the mirror, but several bytes of an archive have no hash, and the transaction
set format depends on the previous header, which the first ledger of a file does not have at hand.

## Decisions

- **The hash selects the set format.** A record is checked in the format that it has, and an absent record against all
  three empty forms. No version boundary is coded. The preimage of a legacy hash would also pass as a "generalized" set,
  so that case is rejected explicitly and has a test.
- **Hash first, parse only what the hash leaves open.** Results, generalized sets and buckets are not decoded, so new
  XDR types need no change. A legacy set is traversed once, because its count is not hashed, and is sorted only if the
  stored order fails. Measured: 63 µs and 4 allocations for a header file of 64 unsigned headers, on a loaded machine.
- **A wrong stored header hash is rejected, not repaired.** Repair would also be safe, but `scan` must list the file.
- **Bombs.** A size limit above real buckets (64 GiB) takes minutes to reach. Record marks are checked as they pass,
  which stops zeros at once, and a ratio limit stops well-framed repetition after about 64 MiB.
- **gzip level 1.** The earlier library survey measured 126 MB/s at ratio 1.33 on transactions and 215 MB/s at 2.36 on
  buckets; level 6 was 52 at 1.37 and 96 at 2.45. Not measured again here. Parallel compression of one large bucket was
  not built: it changes the bytes and helps only a worker with idle cores.

## Pending merges with the none engine

| Option | Verdict |
|---|---|
| Copy `next.output` from the mirror | Two mirrors could give two contents for one segment, and a wrong bucket would be served as proven |
| Prove it from the later checkpoint that commits it | Impossible for the shallow levels, whose outputs are replaced before the next checkpoint |
| Recompute the merge | Before protocol 12 it needs shadow buckets from between checkpoints |
| Clear it (chosen) | Deterministic. stellar-core cannot start at those checkpoints from the node's archive |

## Against stellar-archivist

Measured on the chain of `scenarios/small.json` (50,000 ledgers, 7,565 files, 176 MB), three alternating runs, default
flags, on a 32-core machine that other jobs were loading. Wall seconds.

| Job | ledgersync | stellar-archivist |
|---|---|---|
| `scan` against `scan --verify`, directory | 0.57, 0.53, 0.47 | 2.14, 2.26, 1.63 |
| The same over HTTP, 20 ms emulated latency | 1.52, 1.56, 1.53 | 11.3, 11.5, 11.5 |
| `sync --engine none --workers 8` against `mirror` plus a local `scan --verify`, same HTTP mirror | 2.66, 5.05, 3.46 | 10.7, 11.6, 11.0 |

The load average reached 240 during the last row. Part of the HTTP gain is the higher default concurrency. The engine
cannot see future headers, so the worker announces fetched input through `engine.Prefetcher`; that hook's own gain was
not measured.
