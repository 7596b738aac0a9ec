# Shared plumbing

A review of ad0d03ff found little copied text, but repeated logic: five retry stacks, five limiters, two singleflight libraries, commands that registered themselves, and code for earlier releases in about 30 files.
This entry lists what existed at 432b497e, after the [one HTTP client](http-client.md) had already merged the sources' retries, and what became of each part.

## Commands

`cmd/ledgersync/root.go` lists every command. The help of each group was compared with that of the previous build, and is the same.

Of 36 `init` functions, one remains. 34 registered commands. One broke an initialization cycle in `query`, since an RPC method lists the methods; a field of the handler does that now. The last reduces a block size for the tests of `bucketlist`.

## Retries

| Option | Verdict |
|---|---|
| A library, such as `cenkalti/backoff` | Not tried. The loop has six lines, and the scheduler and the inventory need the delay as a function of a count, since they store a retry time and never sleep |
| One function with options for deadlines, jitter and error classes | Rejected: each caller classifies its errors differently, so each option would have one user |
| `wait.Retry(ctx, schedule, attempt)`, and `wait.ComputeBackoff` for state machines | Chosen |

| Before | Now |
|---|---|
| `httpclient.Retry` | `wait.Retry`, to which it adds jitter and a deadline that progress extends |
| Ten loops: a source's reads, publication, idleness and a full spool disk in `worker`; the network and a mirror in `preflight`; the status and the previous run in `cluster`; a clone's anchor; `digest` | `wait.Retry`, with the same delays |
| Private doublings in `worker.retries` and `index.retryState` | `wait.ComputeBackoff` |

Other loops still call `wait.Sleep`. Most are periodic work that never ends, or polls that show progress. The worker's requests to stores also wake when the stores change, and a mirror's resumed transfer sleeps before its first attempt and obeys `Retry-After`.
`transport.CallLeader` and the sessions use `ComputeBackoff`, but take their last error from the search for a leader.

## Limiters

`golang.org/x/sync/semaphore` is the limiter, directly or as `errgroup.SetLimit`. Six channels became semaphores: a port's connections and streams, the checks of `verifyapi`, a store's backup uploads and sends, and the signature batches.
An uncontended acquisition and release took 38 ns, against 49 ns for a channel. `BenchmarkVerify` with 4,096 signatures took 9.2 to 9.6 µs for each, against 10.2 to 13.3 µs before, which is within the noise of a shared machine (measured, three alternated runs on 3 cores).

These stay, since each has another job:

| Type | What a semaphore lacks |
|---|---|
| `admission.Budget` | Small requests pass large ones, one request may exceed the capacity, and a holder can resize its grant. See [query admission](query-admission.md) |
| `admission.Limiter` | It never waits. It refuses, by a limit that follows the throughput |
| A store's credit | Queries lower the limit of uploads without waiting, and the queue's age is reported. See [flow control](flow-control.md) |
| `coreslot.Pool` | Priorities, and slots that return when their holder blocks. See [store scheduling](store-scheduling.md) |
| `derivation.slotPool` | It serves the newest and the oldest waiter in turn. In order of arrival, each client would get its slot just before its timeout |
| `worker.byteBudget` | Nothing: it is a semaphore, and only clamps a request to the capacity |
| The channels `inflateSlots` and `largeInputSlots` | They belong to the process. A semaphore creates a channel for each waiter, which a test in another `synctest` bubble may not close |
| The channel `updateSlot` in `consensus` | Nothing: it has one slot, and serves as a mutex whose wait a context can end |

One type with all these policies was rejected: no two of them share more than a mutex and a queue.

## Singleflight

`resenje.org/singleflight` stays, and the four users of `x/sync/singleflight` moved to it. A derivation must end once its last caller has left, which the other library cannot do without a hand-written count of waiters.
The cost is a goroutine for each call: 1.4 µs against 0.26 µs (measured, an empty function). The most frequent caller is a store's answer to a batch of lookups, which follows a network request.

Two differences needed care. A caller whose context ends returns before the function does, so these four pass a context that never ends. And a finished call is repeated to new callers until every waiter has run, so the resolver of deep levels forgets its key at once, lest a retry get the old failure.

The tables of bucket downloads, spools and object tasks are no singleflights: their entries outlive the call or every waiter, and their waiters read a growing file or observe progress. `reader.batchedCall` must not join a call that has begun, since its reply could be stale.

## Code for earlier releases

| Code | Outcome |
|---|---|
| Removed flags and the rewriting of a configuration file, in `command/config` | Moved to `migration/configfile` |
| `holders` ignored any error in two fields, which a node of ad0d03ff omits | Deleted. It would also have dropped malformed rows. Two fake nodes in tests gave the old reply, and now give the present one |
| Segments of formats 1 and 2, index blocks of key rules 1 and 2, `layout.json` without a checksum, and an earlier export's lake objects and trusted hash file | Kept: each is a reader of old files |
| Unproven pending merges and meta of an earlier clone (`UnprovenStates`, `UnprovenMeta`), in the coordinator, the worker and backups | Kept, although outside the migrations. The mark is in stored segments and backups, and a proof needs the mirrors, so no offline migration can remove it |
| The limit on the size of settings lets larger stored ones shrink | Kept: one comparison, without which such a node could change no setting |

Account lists are read by `encoding/csv`, and `--output` uses `renameio` without a fallback; see [account files](account-files.md) and [atomic output](atomic-output.md).

## Duplicates and dead code

A search for runs of six equal lines gave about 600 pairs. Among the largest 200, all but a few are import lists, struct tags, flag declarations and the setup of two neighbouring tests.
The product's two real pairs, eight lines of `Advance` in two engines and the first two calls of two RPC methods, are shorter than a shared helper would be.

Tests defined or aliased `requireNoError` in over 35 packages. They now call `require.NoError` of testify, which the module graph already had. `requireEqual` stays in three packages, since its type parameter gives untyped constants the right type and testify's does not.

`deadcode -test` found two functions, `engine.Executes` and `endpoint.IncrementPort`, which are deleted. No Go file has 600 lines; the longest of the product has 536.

## Files that users write

221 variants of eight files, as editors and spreadsheets save them, were given to the product's parsers (measured). None was misread.

| File | Variants | Refused, with the cause |
|---|---|---|
| Configuration | 30 | 3 |
| Trusted hashes | 14 | 4 |
| A bare token; named tokens; the cluster secret | 10; 27; 10 | 1; 14; 1 |
| Accounts as a list; as CSV | 11; 67 | 1; 5 |
| Scenario | 52 | 15 |

One message misled: for a no-break space in the configuration, the TOML parser named the first byte of the character, `Â`. The error now names the character, as it does a curly quote.

## Duration constants

Counted with `go/ast`, without tests, `sim` and `bench`. A constant has its own value if its expression has a unit of `time`, and is derived if it only refers to other durations.

| Commit | Own value | Derived | All |
|---|---|---|---|
| ad0d03ff | 245 | 17 | 262 |
| 432b497e | 73 | 211 | 284 |
| With this change and those beside it | 65 | 219 | 284 |

So the number of independent values is below the goal of 80, but the number of names has not fallen. Seven timers that wait for another process were derived here, with their values unchanged.
Those that remain in the commands, the platform, the sources and the worker have no such relation: progress bars, polls of local files, time slices and costs for each byte.
