# Release review

The code was read against the source of what it relies on, and its defaults and structure against the design. Each fix
has a regression test, unless the table says otherwise.

## The one wrong answer: pending merges before protocol 12

A state file before protocol 12 names the output of each pending merge, and no hash covers it. `replay` loaded those
outputs from the mirror when a chunk started. The header hash exposes a false one only at the ledger that commits it, which
for a deep level is thousands of ledgers later. Until then the chunk copied the false hash into its own state files, and
those segments could be stitched and served. At the commit the sync halted and blamed replay, not the mirror.

Measured on an empty chain of 20,031 ledgers at protocol 11 (the generator with its version constant changed), 4 workers:

| Mirror | Before | After |
|---|---|---|
| Honest | Synced, digest `76e3c350` | Synced, same digest |
| Every `next.output` zeroed | Halted at ledger 3,839: "diverged" | Synced, same digest |

| Option | Verdict |
|---|---|
| Hold segments until their outputs are committed | A deep level takes longer than a chunk |
| Recompute the merge from the checkpoint at which it began | Exact from level 4 on, but needs older anchors and snapshots in the engine |
| Use only outputs that this node computed (chosen) | The mirror pool clears `next`, so the snapshot is unusable and the previous chunk replays through it. States from the stores keep theirs. Cost: replay before protocol 12 is sequential |

The first regression test was a sync of the 127 reference ledgers with one forged file. It passed without the fix, because
so short a chain is one chunk. The test now opens the engine on the mirror pool.

## Other mismatches

| Compared with | Found | Fix |
|---|---|---|
| stellar-core 19.14, SetOptions | AUTH_IMMUTABLE also freezes the clawback flag. Replay would have diverged | Added to the mask |
| Stellar RPC | `getLatestLedger` carries the ledger's whole meta, and was polled up to nine times a second | After a large reply, poll `getHealth` |
| net/http client | HTTP/2 repeats a stalled request on the same connection | The network and node clients use HTTP/1.1, like the mirror pool |
| net/http client | The trusted endpoint could redirect to any origin, plain HTTP included, with its key in `Referer`. The node's token followed a redirect to another port | Refused; confined to the origin |
| net/http server | It drains an unread body before it replies. A body that never came held a page slot forever | `ReadTimeout` |
| `http.ServeContent` | A 412 kept the file's one-year cache header | `no-store` |
| etcd 3.7 | Its peer transport reads `HTTPS_PROXY`, so raft went to a proxy meant for mirrors | Peers are added to `NO_PROXY`, in both spellings, whose precedence differs between versions |
| fsync on Linux | After a failure the pages are clean. A restarted store synced its record without effect and reported it as durable | The record is written again |
| fsync and rename | A crash could leave an empty secret, which stopped every later run; its directory was not synced | Published by rename. The test covers the leftover and the mode, not a power loss |

## Defaults

| Found | Fix |
|---|---|
| `sync` overwrote a `trusted-hashes.json` in its data directory, a likely name for the operator's own file | Its copy has another name |
| The bucket cache deleted any `*.partial` or `*.bucket` file in its directory | Only names that it creates |
| A store of the loopback cluster that `init` writes by default listened on every interface | Loopback |

## Read without a finding

- **stellar-core:** surge pricing and its rounding, the fee of a fee bump, the order of validation failures, V2
  preconditions, the four signer types and their order, hints of signed payloads, removal of pre-authorized signers, and
  the failure order of the other six operations. The path payment code behind Payment was not read again.
- **etcd:** no leases are used. The limit on operations in a transaction belongs to the gRPC layer, which is bypassed, and
  the request limit exceeds the largest save. Compaction frees pages for reuse, so nothing needs defragmentation. These
  rest on the configuration and known behavior; only the peer transport's source was opened.
- **Mirrors:** ranges with `If-Range`, gzip as a label or a layer, bodies delimited by a close.
- **mmap:** every read of a mapping is inside a fault guard, and content leaves a file only through `pread`.
- **Segments and index files:** a failed sync discards the file and is never retried.

## Batch signatures cannot give a wrong answer

The batch equation accepts mixed-order signatures that libsodium rejects. Ledgers are returned only if their computed
headers equal the anchored ones, so results and state are the network's whatever was assumed. Meta is not hashed, but a
transaction's meta follows from the state before it and its result: the code decides whether the sequence number and the
signers are consumed, and whether the operations ran. By induction over the ledger the meta is right too. What remains is
that replay would not report validators who accepted such a signature.

## Pending merges with the none engine

Clearing `next` meets the requirement. The engine syncs such archives, `scan` checks the outputs, and identity is defined
on the XDR. `TestRealArchivesAreServedWithIdenticalXDR` compares every XDR file of the two archives that start at genesis.
The limit stays documented: a bucket that only `next` references is not served (none in the genesis sample, 18 of 97 in
the protocol 8 sample), and stellar-core cannot start at such a checkpoint. Serving them would serve unproven bytes.

## Structure

- `TestImportsPointOneWay` states the import rules. The code met them already.
- Seven cancellable sleeps and four wake-up channels became `internal/wait`. Three HTTP client setups and two stall timers
  became `internal/httpclient`. The store client keeps its timer, which also follows uploads and 102 replies.
- `deadcode` found one function outside test support, which is removed, as are two options that nothing set. The first 40 pairs of the duplicate search were
  nearly all import lists and struct declarations.
- `export` keeps its own rename, because it syncs the file system once instead of each file.

## Left as it is

- `verify` and `query` each write the JSON error body.
- `--network http://...` to another machine is trusted without a warning.
