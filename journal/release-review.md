# Release review

The code was read against the source of what it relies on, and its defaults and structure against the [invariants](../docs/architecture.md#invariants). Each fix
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
- Seven cancellable sleeps and four wake-up channels became `internal/platform/wait`. Three HTTP client setups and two stall timers
  became `internal/platform/httpclient`. The store client keeps its timer, which also follows uploads and 102 replies.
- `deadcode` found one function outside test support, which is removed, as are two options that nothing set. The first 40 pairs of the duplicate search were
  nearly all import lists and struct declarations.
- `export` keeps its own rename, because it syncs the file system once instead of each file.

## Second pass: deferred gzip, relays, the standby and the saved counters

No wrong answer, data loss or open port was found. The first two tests fail without their fix; the others cover new functions.

| Found | Fix | Test |
|---|---|---|
| The catalog kept the last mirror statistics of every worker name in one value, and a default name changes with each start. 100,000 entries took 15.6 MB. Past the 8 MiB limit of a save, which is about 9,000 starts with six mirrors (projected), every leader would load the value and fail to save it | Workers without a session are dropped beyond 2,048 entries. One that then reconnects is counted twice | `TestSavedCountersDoNotGrowWithWorkerRestarts` |
| A worker with `--exit-when-idle` that got the standby while the permanent ones were busy or restarting never exited | The standby moves | `TestStandbyMovesToAPermanentWorker` |
| On-request gzip had four slots a core, at least 32, of up to 64 MiB each, whatever the memory. Queries could exhaust a small container, and on a host with many cores one of 8 GiB (computed, not reproduced) | Shares of the memory | `TestArchiveMemoryFitsASmallContainer` |
| The memory size ignored cgroup v1, so the prepared heap and the workers' budgets followed the host | Read | `TestReadContainerLimit` |
| A renamed field in etcd would panic at the first election, and a retyped one would be cast unchecked. The only exported way is the `raft.status` expvar, which is global | Checked; otherwise elections wait for raft's timeout, and a test names the field | `TestFindRaftNodeRejectsAnotherLayout` |

Read without a finding:

- **MinLZ 1.2.4:** a stream that ends before its end chunk is an error, other errors of the source pass through, `Reset` clears
  all state, and a writer with a concurrency of 1 starts no goroutine. The decoder has no limit on the ratio, but only stores supply
  its input and the bucket reader bounds the size.
- **`bufio.Reader.WriteTo`** reads again after an error that came with data. The bucket reader's and the decoder's errors are
  sticky, so a hash mismatch is not lost.
- **Blame:** a damaged block fails a derived file inside the segment read, like any other read. An unavailable replica during a
  conversion keeps its error class. A cache write never fails, so a store's disk is not held against a mirror.
- **etcd's quota:** a negative value selects a pass-through and the default size of the mapping. Compaction does not depend on it.
- **Streamed buckets:** an abort ends the chunked body with an error, and a response without an entity tag is never resumed.
  A resume that meets the other encoding has another tag and fails, so the next store is asked.
- **Staged close, upload delay, `scan`:** each wait is bounded. `scan` has 256 requests but still 128 checkpoints in memory.
  The race detector reports nothing in the tests of `scan`, `store`, `worker`, `endpoint`, `segment` and `export`.
- **Structure:** `deadcode` reports nothing, and the duplicate search one import list.

## Third pass: the last fixes and two test edits

Read by a model that wrote none of them.

| Change | Verdict |
|---|---|
| 602b897, replacing a cut-off follower | Right. It revokes only on a reported error, only while the leader reaches the network or a store, and only if another worker exists. A hang without an error was left; see [hung-leases.md](hung-leases.md) |
| 249ee4c, no halt on an early 404 | Right, with one regression. An adopted lease has no verified checkpoint, so its failure is due only after a retry, and a retry needed an idle worker. With every worker in a long chunk, `halted` waited for the publish grace of 5 minutes instead of 30 s. That retry now runs beside a chunk (`TestInconclusiveFailureIsRetriedWhileEveryWorkerIsBusy`, which failed before). The retry of a header walk still waits for an idle worker |
| ef70996, repeating a straggler | Right. Uploads are idempotent, the first attempt has let go of the spool when it returns, and there is one repeat at most. When stores are the limit, it can send a chunk's last segments twice. Its test covers the function, not the call |
| `TestBucketInPieces` without `StartCopy` (d7e56cb) | As strict for what exists. The dropped comparison was of compressed bytes, which no caller receives any more. `fetch` compares the whole content byte for byte, besides the hash, and the checks of blame and counts are unchanged |
| The model's stored bytes, 600 GB less 84 GB (0f921a0) | Right and as strict. Stores derive the transactions files, the expected value comes from the inputs, and the tolerances are unchanged. The old value is 16% higher, against a tolerance of 1% |

The memory size read only the root of the cgroup mount, so it missed a systemd unit's limit. It now comes from
automemlimit's `FromCgroup`, which resolves the process's cgroup and its ancestors. `TestReadContainerLimit` tested the removed
function. Its four cases are in `TestMemoryFollowsTheCgroupLimit`, which runs in a chroot with mock files, and whose three new cases failed
before. The Go runtime already follows the CPU quota of the process's own cgroup (read in its source, not tested).

## Fourth pass: upgrades from 3b8b471 and b07d963

Each release's binary generated the chain and wrote a node of three coordinators and three stores, which 46bff07 then opened with the mirror stopped. "Killed" is SIGKILL
of all processes once the watermark had passed 30%; such a node was verified before the mirror returned. One run each.

| Release, chain, engine | Stopped | Watermark: last read; first after the upgrade | Final digest | Files identical in `/archive/` and in `export` |
|---|---|---|---|---|
| 3b8b471, `public-small`, `replay` | Killed | 6,655; 8,191 | `00d19020` | All 3,945 |
| | Synced | 19,967; 19,967 | `00d19020` | All |
| 3b8b471, `public-small`, `meta` from a lake | Killed | 8,191; 12,799 | `00d19020` | All |
| | Synced | 19,967; 19,967 | `00d19020` | All |
| b07d963, `small`, `replay` | Killed | 17,151; 20,479 | `9c7492e0` | All 7,565 |
| | Synced | 49,983; 49,983 | `9c7492e0` | All |

The digests are the releases' own, `verify` passed, and nothing was quarantined. These chains are small and end at protocol 19, so large buckets and contracts were not upgraded.

- **Backups.** 3b8b471 backed up a following node to a directory and to SeaweedFS. The new binary verified each, restored it with the printed flags, followed to the source's
  digest, extended the backup and restored it again. It also cloned the running old node, and extended its archive and lake exports.
- **Requests.** A cluster from each release's `init` answered 46 requests before and after the upgrade. Chain data was equal, and no field was lost outside the OpenAPI document.
  The CSV commands and `proof create` of 3b8b471 and of the new binary wrote the same bytes.
- **Commands.** Of 463 and 325 flags, only the worker's `--advertise` and `--internal-listen` are gone, as the changelog says. The documented commands ran against local mocks, the
  benchmarks and campaigns at a smaller size. Docker, systemd, Kubernetes and `scripts/benchmark-clone.sh` were not run.
- **Installation.** In a fresh clone of 3124961 without reference data, `demo` and `go test ./...` passed. So did `.ci/check-installation` at 20ca373.

| Found | Fix |
|---|---|
| A clone by 3b8b471 had recorded a key in its source's path. After the upgrade, status, the audit report and the verify API still showed it | It is hidden when a segment or the catalog is read. The files keep it, since removing it would rewrite every cloned segment |
| `bench --compare commands` failed since `export` writes a trusted hash file | The comparison omits that file |

A wrong guess was that a meta source that 3b8b471 had removed would return under a new name. It stayed removed.

Two documented limits allow a wrong result from a dishonest clone source, and remain. Without `--content-digest` the meta is trusted by design, and status marks it. A consistent false
pending merge can make `/archive/` fail for some buckets; [clone.md](clone.md#two-versions-of-one-state-file) has the options.

## Left as it is

- A snapshot size from a mirror is unproven. A false large one makes the scheduler cut fewer chunks, which costs only time.
- Stores with different lists of members could relay a bucket to each other. The stall timeout ends that, but only once
  their other fetches are idle.
- `GOMEMLIMIT`, `MemoryHigh` and a CPU quota on an ancestor cgroup do not lower the memory size or the cores.
- A standby that is promoted while it is behind uploads its held ledgers only with the next page from the network.
- `verify` and `query` each write the JSON error body.
