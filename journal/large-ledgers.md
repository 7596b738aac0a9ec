# One size limit, and ledgers that are too new

**Problem.** Meta was an invalid copy above 64 MiB from a lake, a clone source or a store, and above about 190 MiB from an endpoint. Galexie and
Stellar RPC accept over 256 MiB, most of which can be diagnostic events. A newer XDR version said "upgrade" only from mirrors and lakes, and
discarded the readable ledgers of its checkpoint. A follower retried it forever.

## Decisions

| Choice | Alternative |
|---|---|
| A lake's batch is parsed as a stream, in a buffer that grows fourfold while an element exceeds it | With a higher limit alone, 64 large ledgers in one batch would need 32 GiB, and a bomb of zeros is inflated before its first byte is checked |
| Meta above 8 MiB is verified and put in canonical form at once | For all meta, that parses each ledger twice. If it cannot be verified without the state, it stays whole |
| One slot for each process, for input above the former limits | 256 fetches run at once |
| A copy that is too large or too new counts as absent, and becomes the error only once every source has answered | To halt at once lets one source stop a node beside a good one |
| The timeout of `getLedgers` doubles, up to 40 s, while a single ledger times out | With 5 s, an endpoint that first encodes 680 MB was retried forever |
| `fetchInput` repeats its fetch for the ledgers before an unreadable one | Partial results from each kind of source need a contract in each |

Nearly every damaged record mark in an archive file states a size above the limit. So such a record is skipped, and counts as too large only if the file has all of it and it starts with the next ledger.
An XDR error does not name its union, so an unknown discriminant of 1 to 8 counts as a newer version, and any other as damage. A wrong guess changes only the message, since the other sources are asked either way.
The pool now has the rule for unreadable copies, which lakes had alone.

## Tests

`TestLargeMetaFromEverySource` syncs one ledger of 64 MiB and 4 bytes from a lake, a meta endpoint and the network. With `-large-meta-bytes` it ran at
exactly 512 MiB, and at 4 bytes more, where it requires the refusal. No test has such a size of meta that the node keeps: the limits of blocks and messages
were only raised to fit it. The former test of a bomb expected the size limit; zeros now fail at the batch's prefix, and
`TestEndlessLedgerIsRefusedAfterTheLedgersBeforeIt` reaches the limit.

## The worker's budget

At 600 transactions a ledger of the public mix, a checkpoint has 186 MiB of meta, and a worker held up to three. To fetch parts of a checkpoint
would download a batch of 64 ledgers several times, and change sources within a checkpoint, which a repair cannot follow. So the meta of a
checkpoint that would exceed an eighth of the chunk's heap is compressed with S2 as it is parsed, and expanded for one call of the engine.

Peak anonymous memory, measured on 191 such ledgers with `--engine meta`, one run each on a loaded machine:

| `worker_memory_mb` | Before | After |
|---|---|---|
| 128 | 562 MiB | 194 MiB |
| 256 | 468 MiB, 25 s | 240 MiB, 21 s; 246 MiB with one ledger in each object |
| 1,024, three runs | 533 to 635 MiB, 9.1 to 12.9 s of CPU | 554 to 561 MiB, 8.6 to 9.8 s |

A budget of 128 is not kept at that load, also without any meta: `replay` has 157 MiB, in parsed envelopes, the input, the results and the
segment writer, none above 30 MiB. It is not refused either. The load is unknown at the start, 128 is kept at 1,000 payments a ledger, and a
refusal in the middle of a sync would halt a node that has the memory. Meta from a clone source or from the stores is not packed.
