# Every lease uses every source

## Problem

Seven known issues had one form: a source had the ledgers, and the code path did not ask it. A chunk never asked the endpoint, a follower never asked the node's own stores, and a clone source was asked
only after the mirrors had failed for a whole `transient_timeout`, or the mirrors only after a hanging backup had timed out.

## Design

`readSources` in the worker takes an ordered list of sources for one part, and returns the first verified copy. It asks the next source when the last has failed, or when the *lease* has made no
progress for 2 s. A source that has failed is asked again while another is awaited. Headers, content, state files and the repair reads all go through it, and so do [probes](probe-rounds.md).

| Role | Sources | A failure |
|---|---|---|
| Mirrors | The pool, or the meta sources | Is the pool's own, after its retries |
| Required | A clone source that has the ledgers, or has not said | Is reported, and if transient is retried until `transient_timeout` |
| Optional | The stores and the endpoint; a clone source that ends earlier | Is neither reported nor waited out |

The stores and the endpoint are one source, since each may have only a part of a checkpoint. They supply headers and transactions. Meta keeps its own path, which prefers the stitched copy.

## Options

| Option | Verdict |
|---|---|
| A short transient timeout for the mirrors, in a loop with the others | Rejected: it changes how every node with a network treats a throttled mirror |
| Hedge when one *fetch* is silent | Rejected: on saturated mirrors most prefetches wait in the queue, and all workers would turn to the endpoint |
| Skip the delay while every mirror has consecutive failures | Built and removed. A backup beside the dead mirror answers 404, and a hanging mirror is cancelled before it fails. Catching up 1,000 ledgers took 52 s |
| Skip it for 20 s after another source has outrun silent mirrors | Chosen. The same catch-up took 4 s (measured, one run each) |
| Report the endpoint's transient failures | Rejected: a file that is not published yet would count as an outage |
| Hedge a clone source below `--content-digest` | Rejected for meta: a slow source would lose to a lake whose meta has another digest |

Headers from the stores or the endpoint do not raise the verified checkpoint, which means that a *mirror* has published it.

Two smaller causes had hidden behind these. A follower asked for the whole checkpoint of its highest ledger, where a source may end. And if the endpoint's window starts in a source's last checkpoint,
no single source has the headers that link them, so the monitor now anchors the source's last ledger. A follower whose walk fails also replays up to the highest anchor below that file.

A second reader found four more paths, each now with a test:

| Path | Effect |
|---|---|
| One failed or outrun read puts a clone source after the lakes, whose meta was not compared with the source's digests | A halt as `other_digest`, for good |
| A snapshot's meta was asked only of the clone sources, although the engine needs none if there is an endpoint | Every snapshot was bad while the source was down |
| A worker never forgot where the endpoint's window had started | A halt although the URL led to a longer window by then. A probe now asks again |
| Only a whole page of the endpoint counted as progress | A halt if a page took over 6 s. Each 64 KiB now counts. An endpoint whose first byte takes that long is still given up |

## Cost

A catch-up from the endpoint downloads each ledger's meta up to three times: for the walk, the headers and the transactions.

## What remains of the design

- The leader starts the clone monitor only when it seems needed, and a lease gets the clone sources that were known at its start. That is why the scheduler still has `CloneInput`, `isOutdated` and
  `IsProvisional`, and the leader `awaitsCloneSources`. Send the sources and their digests in the worker's settings, and let the worker read the manifests; then all four can go.
- Below `--content-digest`, meta from a lake or the endpoint is refused if it contradicts the running digests that a clone source has given. Two cases can still halt as `other_digest` if the metas differ.
  If no source has answered since the leader started, no such digests exist, and a refusal would stop every clone whose source is gone. And a checkpoint that is executed in part gets its other meta inside the engine, after that check.
- A follower still has its own catch-up and `waitForPublication`, and chunks do not replay its range, hence `followerNext` and `isNetworkBehind`.
- A clone is still a separate kind of lease with its own planner, and not a fast path inside a replay lease.
- Buckets, results and pending merges do not go through `readSources`. A chunk whose meta sources are down asks the stores only after their timeout.
- The cap on the endpoint is for each worker, not for the cluster.
- One HTTP client for all sources, and a failover that races the running transfer, are not begun.
