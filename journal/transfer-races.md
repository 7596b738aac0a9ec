# Races between transfers

## Problem

A failover cancelled the running transfer on the word of a probe that nothing could verify. One rule handled slow mirrors and another padded buckets, each with its own restarts and its own memory of earlier
failures. Three bugs stayed open, and each was a case that a rule could not tell from its opposite: [a fast mirror with a bad copy](bugs/failover-to-bad-copy.md),
[a repaired mirror beside a padded bucket](bugs/fixes4-3-padded-bucket-mirror-change.md), and [a padded bucket without any good copy](bugs/m-z-4-padded-bucket.md).

## Design

The consumer takes one stream, so the second transfer, the rival, verifies its copy by itself and keeps the compressed bytes in an unlinked file. A wrong guess now costs the rival's bytes, and never the
primary's progress. The guesses can therefore be simple: another mirror is estimated four times sooner, or states under an eighth of the bucket's size so far. One rule cancels a rival, whatever started it: its rate projects a
later end. A copy without a stated size is projected to last as long again, so an endless one loses to any good copy in time.

| Option | Why not |
|---|---|
| Two consumers at once | Every callback of `Fetch` would have to be reentrant, and a bucket would take its disk space twice |
| Only hash the rival, and fetch the winner again | Doubles the winner's bytes. It remains as the fallback for a full or failing disk |
| Keep the rival in memory | A bucket has gigabytes |
| Pause a suspect primary while the rival runs | A false small size would stall a good transfer |

No hash covers a bucket's size, so the last case needs a limit. `max_bucket_mb` is an option of a mirror, since those reach every pool and `mirror add` changes them. Its default of 32 GiB is over twice the largest
bucket in `docs/sizing.md`, which is a projection.

The races took 220 more lines than the two rules that they replace, with the limit and its option.

## Measurements

`sim run` with `--no-data-check --no-queries --clean-run=false`, three runs each, at a load average of 150 to 240, so the times are omitted. The figures are mirror bytes over those needed.
`public-small` has no file above 1 MiB, so it cannot race. The last scenario has 81: 1,023 ledgers of 600 transactions and 900,000 accounts, on four mirrors, of which one has 10 Mbit/s and three have faults.

| Scenario | ad0d03ff | A race must save 200 ms | It must save 2 s (chosen) |
|---|---|---|---|
| `public-small` | 1.29 to 1.35 | 1.29 to 1.40 | |
| `faults/throttling-mirror` | 1.10 | 1.10 | |
| `faults/lagging-mirror` | 1.11 | 1.11 | |
| Large files | 1.14 to 1.17 | 1.27 to 1.32 | 1.08 to 1.21 |

The 200 ms came from the failover, whose probe confirmed the estimate. Without a probe, most races began about a second before the primary's end, and lost.
The last column was not alternated with the first. The commit before races had 1.05 to 1.16 in six runs.

`BenchmarkBucketFromHealthyMirrors` fetches no extra byte. In 11 alternated runs, one mirror gave 676 to 813 MB/s in ad0d03ff (median 716) and 667 to 822 with races (721).
Two mirrors gave 786 to 967 (882) and 738 to 1,004 (846). Two earlier, shorter series were too noisy to compare, with runs as low as 27 MB/s.

At first a mirror that could supply pieces raced only if it was demoted. A test then failed in 3% of its runs: a mirror that had recovered waited 8 s for a piece. Now every mirror that has supplied none may race.

## Pauses

A `Retry-After` of over 5 s failed the resumption, and one of over 10 s a piece, so the bucket started again. Both now wait, up to `transient_timeout`. The wait counts as slow and not as stalled, so a race relieves it if
another mirror has the file. The first test of pieces still fetched 3 MiB too much: the only supplier was demoted by its 429s, and raced itself.

## What a race does not cover

- A mirror that is not demoted, and whose bad copy has the right size, supplies pieces of the primary. The failed hash then restarts the bucket, whole, and that mirror serves no more pieces.
  This stays. Only the whole bucket has a hash, so no piece can be checked, and the consumer must start again in any case. To keep the good pieces, every bucket would have to be written to disk a second time.
  The cost is one download for each bad mirror and process, and no wrong data.
- A rival of a transactions or results file is checked only by its gzip checksum, and one of meta by its length. A well-formed wrong copy restarts that file once, and its mirror's answer is then definite.

## Tests

| Earlier test | Its fault | Now |
|---|---|---|
| `TestPaddedBucketIsNotReadAgainWhileASmallerCopyMayArrive` | Two mirrors pad; the good one fails a size request and a download | `TestPaddedBucketIsAbandonedAlthoughTheSmallerCopyFailsAtFirst`, with the same assertions. The good mirror no longer waits until both padded copies were abandoned, which a race never does before it has a good copy |
| `TestMirrorThatWasDemotedByAnOutageRelievesASlowOne` | A fast mirror is demoted, and a slow one has the bucket | The same test. It expects 2 MiB from the fast mirror, not 2 pieces, and now also at most half of the file from the slow one |
| `mirrors/padded_bucket_without_stated_size.py` | The only mirror pads | The same script, with `max_bucket_mb=128`. It was an expected failure, and no default can refuse 256 MiB |
| The other tests of `failover_test.go` and `bucket_guard_test.go` | | Unchanged, in `slow_mirror_test.go` and `padding_test.go` |

`race_test.go` adds bad copies of a fast mirror, a failing primary, a failing disk, repaired files, the limit, and the bound of two transfers.

## The limits of a race

At most two transfers of a file run. If the primary fails, the rival continues in its place. Above 32 MiB the other sources are asked for a bucket's size, also those that lacked the file or had a bad copy.
