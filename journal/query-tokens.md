# Named tokens, the access log and reloading

**Problem.** A review from an exchange's point of view found one token for all teams. That "read-only" token could write to the backup bucket,
nothing logged its use, and during a rotation some stores accepted only the old token and some only the new.

## Where a route gets its scope

| Option | Result |
|---|---|
| A scope argument in each `handle` function | The compiler checks it, but the policy would be spread over the registrations in several files, and Horizon's routes bypass those functions |
| One check of the request's path before the mux, with `query` as the default | A new privileged route would silently be a query, and the check would have to decode paths exactly as the mux does |
| **A table by path, applied when a pattern is registered** | A pattern without an entry panics at start, so every test fails. The check runs after the mux has matched, so encodings cannot matter. A new route below a listed resource inherits its scopes |

A route admits a set of scopes, because the commands overlap: `verify` and `backup` read single ledgers, and a clone reads `/archive/` and `/v1/meta`.
The end-to-end test runs each command with only its scope, and fails on any 403 in the access log, since a command may hide one behind a fallback.
The fifth scope, `monitor`, keeps Prometheus from needing a token that reads accounts.

## The file

A bare token is any single line, so a file with several lines is free to be TOML. The danger is the border. `[[token]]` alone, as in a half-written file, or one
remaining comment, would be a guessable token with every scope. Such lines are parsed as TOML. The parser's errors can quote a value, so only their positions are shown.

Limits are counted by each store. A shared count would add a round trip to every request, and fail with the quorum. A rate alone does not stop a team from
holding all streams or memory, hence `max_concurrent_requests`. A JSON-RPC batch of 100 calls would have counted as one; it now leaves a debt in the bucket.
The counts belong to the name and survive a reload. Otherwise the overlap of a rotation would double them, and every reload would refill them.

## Reloading

inotify needs a dependency, misses the replaced link of a Kubernetes volume unless the directory is watched, and does not work on NFS. Modification times survive `cp -p`.
The stores compare the contents twice a second instead, and apply one that two polls have seen, which also skips a file in the middle of a write and usually a
certificate whose key has not arrived yet. A pipe, as in `--token-file <(...)`, is read once.

A removed token ends event streams, which may last for ever, but not finite replies, so a rotation fails no download.

## The log

Writing in the request would tie queries to a disk that may be full or blocked. Lines go to a buffer of at most 16 MiB, and lost ones are counted.
Each flush opens the path again, which makes rotation work without a signal.

Redacting known tokens cannot catch a mistyped one, or one that the file has only as a hash. The log therefore has no free text of the client: the route's pattern,
and the path only after a 2xx. The first version logged `Request.Pattern`, which the clone handler's own mux had overwritten.

## Cost (measured, on a shared machine)

`BenchmarkExchange`, one core, three runs: 0.19 µs without a token file, 0.35 µs with a bare token, 0.44 to 0.47 µs with expiry and both limits, and 2.1 to 2.2 µs with the log.

CPU time of a store for `GET /v1/ledgers/20`, about the cheapest query, over 60,000 requests from 8 clients, in three alternated runs:

| Build | µs a request |
|---|---|
| Before, one token | 46, 44, 37 |
| Now, one token | 37, 42, 40 |
| Now, a named token with limits, and the log in a file | 48, 45, 49 |

The check is below the noise. The log costs about 5 µs and 265 bytes a request, and is off by default because nothing bounds its size.
