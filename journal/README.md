# Journal

Each entry records one design decision: the problem, every option with its numbers, what failed, and why one was chosen. An entry describes the code of its time, so a later one may replace it.
The [manual](../README.md#documentation) describes the present product. [`bugs/`](bugs) has one file for each bug that a tester reported.

## Time to synced

- [Where the time goes](where-the-time-goes.md)
- [Time to synced on one machine](time-to-synced.md)
- [Baseline](baseline.md)
- [Acceptance on the standard chain](acceptance.md)
- [Syncing on 200 machines](multi-machine.md)
- [The sizing model](model.md)
- [Against a queue of equal chunks](chunk-queue-comparison.md)
- [Against stellar-core and Horizon](peers.md)
- [Syncing from saturated mirrors](mirror-bound.md)
- [Figures of format 1](format-1-figures.md)
- [Figures of earlier formats](earlier-figures.md)

## Consensus and membership

- [One consensus](consensus.md)
- [The coordinator on the one consensus](coordinator-on-consensus.md)
- [Control plane: who reports a segment, and what etcd holds](control-plane.md)
- [Catalog recovery and election time](catalog-recovery.md)
- [Recovering the watermark without a timeout](watermark-recovery.md)
- [State files, and the store beside the one consensus](state-files.md)
- [Identity and membership, as an operator sees them](membership-commands.md)
- [A watermark that survives old disks](cold-start-guard.md)
- [One owner of the settings](settings-owner.md)
- [Slow links, and what the timers derive from](slow-links.md)

## The leader and scheduling

- [Scheduler](scheduler.md)
- [Splitting a slow chunk, or running a speculative copy](split-or-speculate.md)
- [Keeping the workers busy](busy-workers.md)
- [Hung leases, and leases that wait for a failed file](hung-leases.md)
- [Halts and blame from rounds of probes](probe-rounds.md)
- [Copies and retries at full size](retries.md)
- [Chunks that waited, and live ledgers that came late](recovery-times.md)
- [The coordinator at the size of the public network](coordinator-scale.md)
- [Splitting the leader](leader-structure.md)
- [Splitting the store](store-structure.md)
- [Replica groups and zones](placement.md)

## Mirrors and other sources

- [Every lease uses every source](lease-sources.md)
- [One HTTP client for sources](http-client.md)
- [Choosing mirrors and hedging](mirror-pool.md)
- [Races between transfers](transfer-races.md)
- [Mirror faults end to end](mirror-faults.md)
- [Requests to an overloaded mirror](overloaded-mirrors.md)
- [Each byte from the mirrors once](mirror-bytes.md)
- [A mirror's cap is divided by demand](bandwidth-shares.md)
- [Recomputing buckets and results, or downloading them](recompute-or-download.md)
- [Following real endpoints](following-endpoints.md)
- [One size limit, and ledgers that are too new](large-ledgers.md)
- [S3](object-storage.md)
- [Google Cloud Storage](google-cloud-storage.md)
- [Reading and writing archive files](archive-format.md)

## Replay and meta

- [Every classic operation at protocols 0 to 19](classic-replay.md)
- [Evidence for replay without the public history](replay-evidence.md)
- [Ledger state during replay](replay-state.md)
- [Signature verification](signatures.md)
- [The CPU time of a transaction](transaction-cost.md)
- [The CPU time of a sync with format 3](one-pass.md)
- [The worker's pipeline](worker-pipeline.md)
- [Proving outside meta](outside-meta.md)
- [Checking the values within a ledger](meta-effects.md)
- [Keeping unproven values out of replies](unproven-values.md)
- [Proving the first protocols with `--engine meta`](early-protocols-from-meta.md)
- [The form of meta that clients get](core-form.md)

## Buckets and the start of a chunk

- [Bucket list: merges, lookups and the shared directory](bucket-list.md)
- [Large state: merge outputs and snapshots](large-state.md)
- [Starting a chunk before protocol 12](pending-merges.md)
- [Proving pending merges without replay](merge-proofs.md)
- [Deep levels at the stores](deep-levels.md)
- [Loading, storing and querying deep buckets](served-buckets.md)
- [The order of the first loads, and shared offers](first-loads.md)
- [Deep buckets on many machines](first-loads-at-scale.md)
- [Large objects and slow stores](large-objects.md)
- [Proving meta without a whole snapshot](shallow-meta.md)
- [Comparing keys of contract data](contract-keys.md)
- [Lookups from protocol 20](contract-lookups.md)

## Stored data

- [Segment format: checksums, blocks and their compression](segment-format.md)
- [Segment size](segment-size.md)
- [Format 2: store what cannot be derived](format-2.md)
- [The codec of format 3](ledger-codec.md)
- [A DEFLATE codec for XDR: built, measured and removed](deflate.md)
- [Compressing archive files when they are served](deferred-gzip.md)
- [The size and the ranges of a stored bucket](archive-layouts.md)
- [Serving large derived buckets](derived-streams.md)
- [Merged index](merged-index.md)
- [An index entry counts only while its own segment is stitched](index-ownership.md)
- [Index keys for memos, holders and events](index-keys.md)
- [Durable ingest on a store](store-ingest.md)
- [Flow control between workers and stores](flow-control.md)
- [Failed reads and blocked disks](disk-faults.md)
- [Cloning a node, and backups](clone.md)

## Queries

- [Query API: encoding large replies](query-api.md)
- [Query latency](query-latency.md)
- [Queries during a sync](latency-during-sync.md)
- [Queries beside a frozen zone](queries-beside-a-frozen-zone.md)
- [Admitting queries by bytes](query-admission.md)
- [Reading the whole cluster from one store](store-reads.md)
- [Sharing a store's cores](store-scheduling.md)
- [Searches on many stores](search-fan-out.md)
- [Replies without a grant](paged-replies.md)
- [Answers that are complete, or say what they omit](partial-answers.md)
- [Horizon's history API](horizon-api.md)
- [When a node may say that history ends](end-of-history.md)
- [Streams that are cut at any byte](stream-cuts.md)
- [Finding every deposit](finding-every-deposit.md)
- [Statements that add up](statements.md)
- [Past state, contract accounts, tokens and supply](past-state.md)
- [The Parquet export, and other bulk answers](warehouse-export.md)
- [XDR as JSON](xdr-json.md)

## Commands and operation

- [Running the roles as children of `sync`](local-cluster.md)
- [What status says about a sync](status.md)
- [Status page, metrics and audit report](operator-surfaces.md)
- [Named tokens, the access log and reloading](query-tokens.md)
- [A key for workers, and rotation of the cluster secret](worker-key.md)
- [A second check of the security promises](security-check.md)
- [The next node of the month, and guides that a test runs](next-node.md)
- [The commands besides sync](other-commands.md)
- [Every command and route against the release](final-timing.md)
- [Account files](account-files.md)
- [Atomic output](atomic-output.md)
- [Shared plumbing](plumbing.md)

## Simulation and CI

- [The simulator](simulator.md)
- [Replayable runs](replayable-runs.md)
- [The fault campaign](fault-campaign.md)
- [Lasting faults in the campaign](lasting-faults.md)
- [Checking a recorded history](checker.md)
- [A checker that streams](streaming-checker.md)
- [Mirror simulation](mirror-simulation.md)
- [Chain generation](chain-generation.md)
- [Generating ledgers from protocol 20 on](contract-generation.md)
- [Closing a sharded chain once](sharded-generation.md)
- [The gate](ci-gate.md)
- [The race step](race-step.md)
- [One harness for the bug scripts](bug-scripts.md)

## Independent checks

- [Why each known issue remains](open-issues.md)
- [The independent check](independent-check.md)
- [Checks of the correctness fixes](correctness-checks.md)
- [Check of upgrades and installation](upgrade-check.md)
- [Release review](release-review.md)
- [The second reading of replaced tests](replaced-tests.md)
- [Independent check of races, the HTTP client and paged replies](transfer-and-reply-checks.md)
- [An independent check of format 3, key rules 3 and Horizon's API](format-3-check.md)
- [Trying to break shallow meta chunks, merged buckets and MinLZ objects](breaking-deep-levels.md)
- [An independent check of zones, forgotten stores and index shards](zone-and-shard-check.md)
- [An independent check of past state, tokens, the warehouse and the prover](past-state-check.md)
- [An independent check of objects in transfer, raced loads, staged reads and relayed digests](object-transfer-check.md)
- [An independent check of hedges, bucket holders, lakes as sources and replaced tests](load-and-source-check.md)
- [The final check of the promises](final-check.md)
- [Checks of the fixes of lost data and wrong answers](check-of-the-answer-fixes.md)
- [An independent check of the tests and fixes after ec101222](check-of-the-speed-round.md)
