# The commands besides sync

## Problem

Only `sync` had been timed, and only on the standard chain. docs/performance.md of commit b07d963 has the times on other chains.
On `bench/scenarios/waves.json`, `export` was 6.9 times its floor, `generate` 6.2 and `verify` 3.4.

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

The figures below are measured on 18 cores that other jobs shared, unless a line says otherwise. Wall times there vary
by a factor of two, so every run is listed.

## Scan over HTTP

At 10 ms of latency, 22,757 files with 128 requests in flight need 1.78 s for the round trips alone, and the scan took 2.4 s.
More requests would have meant more checkpoints in memory, so the transactions, results and state files of a checkpoint
are now read together, and the checkpoints in progress stay at 128. Three alternating rounds on `decline`:

| Client | Seconds |
|---|---|
| Before, 128 | 2.36; 3.33; 3.63 |
| 256, the new default | 1.54; 1.55; 1.59 |
| 512 | 1.48; 1.52; 2.23 |
| 512, with the descriptor table grown in advance ([query-latency.md](query-latency.md)) | 1.43; 1.43; 1.48 |
| stellar-archivist, `-c 512` | 4.41; 5.83; 5.95 |

From 256 on, the mirror's two threads are the limit, so the default is the lower number. The old code with
`--concurrency 256` took 1.65 s once: the number gives the gain, and the parallel files only keep the memory.

Slow start and the reaction to 429 are unchanged. A mirror limited to 32 requests refused 35 of the new scan's 22,792
and 79 of the old one's, and one limited to 160 refused 7 and none (one run each). Against that last mirror the new scan is
slower, 8 s against 6, because it now meets the limit and honors `Retry-After`.

## Export

Now that the store deflates archive files when it serves them, an export of `waves` takes 88 core-seconds
on tmpfs. Deflate is 44% of the store's 50, and decoding ledger blocks, once for transactions and once for results, 14%.
On ext4, inflate is 42% of the client's time, and creating directories and files 20%.

| Change | Result |
|---|---|
| Heap headroom and a prepared heap in the store | Store CPU 50.9; 51.0; 50.3 before, and 45.5; 42.9; 44.5 after |
| Sync the file system every 200 ms | From the last file to the end: 0.14; 5.49; 1.87 s before, and 0.12; 0.00; 0.06 after |
| Groups of 4 checkpoints, not 32 | Not resolved. By the load curve, a busy group of 32 was about 2% of the work on one goroutine; 18 shared cores were busy either way |

Whole exports to the shared disk took 14 to 25 s without the periodic sync and 14 to 18 s with it. It also flushes other
processes' writes to that file system, as the final sync always did.

Not built: sending buckets as they are stored, and deflating them in the client after it has checked their hashes. That
would save most of the inflate time, projected at a fifth of the total. But export would then no longer check
the very bytes that it writes.

## Verify

Segments now hold little gzip, which removed the inflate. What remains is 28% SHA-256, 24% rebuilding the index, 16% MinLZ and 8% reading, and each is
a check or its input. The store's headroom and prepared heap cut its CPU time from 19.4; 19.3; 19.7 core-seconds to 16.8; 16.5; 17.7.
Headroom alone gave 18.7 and 19.0, against 21.5 and 20.3. The prepared heap helps only soon after a restart.

## Generate

The gap stays. The goroutine that closes ledgers is busy throughout: 41% applying transactions (18% is cache misses in
the entry cache), 34% adding bucket batches, 12% encoding sets. It cannot be pipelined, because the apply order depends on
the set hash, which depends on the previous ledger's bucket list hash. Two alternating rounds on 14 cores, with the same state hash:

| Version | Seconds |
|---|---|
| Unchanged | 11.7; 11.9 |
| The producer reuses the envelope hashes of the signers | 11.8; 10.9 |
| Also background merges from 12 KiB, not 64 | 12.6; 12.0 |

The first is within the noise, and the second is slower. Neither was kept. The floor of 1.5 s
leaves out this sequential part; the 100 core-seconds that `generate` uses would take 3.1 s on 32 cores.
