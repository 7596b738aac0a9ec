# The next node of the month, and guides that a test runs

**Problem.** The monthly job had no procedure, and each of the last releases needed a full stop. A clone could do both, but nobody had switched a client from one live node to another.

## What the first runs found

| Finding | Change |
|---|---|
| The value of `--content-digest` had to be assembled from `status --json`. Two following nodes are rarely at the same ledger, so comparing their status shows a false difference | `ledgersync digest`, with `--expect`, which waits for the ledger |
| `init --clone-token-file next/clone.token` wrote the absolute path on the operator's machine, which no coordinator has. The first version of the test missed it, because all its processes shared one directory | A token file within `--output` gets a relative path. Each process of the test has its own copy of the files, and a worker only two |
| This version's `status` said of a healthy ad0d03ff "synced ledger: none, while ledgers below the watermark have no copy", because that release lacks the field | The text follows `unavailable_ranges`, from which the field is computed |
| With the old node gone but still in `clone_from`, the repair of one segment took 10.1 s, and status had a `clone_source` error | The guide removes the source. Dropping it automatically was rejected: a source that still runs is the fastest repair |

A command `compare URL URL` was considered. It would need two sets of flags for tokens and certificates, and would not give the value for `init`. With a command substitution, one command does both.
Its risk is that a failed substitution passes an empty value, so an empty `--expect` exits 2.

## The switch

`TestGuidesRunAsTheyAreWritten` replaces a node of this version, and `TestNextNodeReplacesTheRelease` one that the binary of ad0d03ff runs, on a live chain of protocols 19 to 30.
Behind a load balancer, a client reads the watermark, a paged statement and `getEvents`, all with `min_ledger`, and a Horizon stream if the old node has one. It retries only after status 503.
The test cuts the new node off from the network before the switch, so that it is behind, and requires a refusal. In the end the client's record must equal what the new node lists in one pass.

In the runs that were read, the client crossed 47 to 107 ledgers with 735 to 1,489 events, and got 2 to 13 refusals. Ten runs of each test passed on a machine with a load average near 100.
The client closes each next ledger itself, so the test does not depend on the machine's speed.
One later run under the race detector failed with a broken reply. The cause was the test's load balancer: `httputil.ReverseProxy` alone broke 25 of 60,000 replies to POST requests, and none once it buffered their bodies.

ad0d03ff answers `min_ledger` with 400 under `/v1/`, and ignores it on `/rpc` and `/readyz`. So the load balancer must remove it. That is safe while the old node is the only target, since its own watermark never falls.
Its cursors of statements, account history, holders, a ledger's transactions and `getEvents` continue on the new node. Those of a deposit search and of an issuer's own asset get 400, because those lists now have more rows.
The new node also extends the backup that ad0d03ff wrote.

## Running the guides

A separate script per guide would drift from the text. The test instead runs each `sh` block of the Markdown in bash. A guide's first block may only set variables, and the test must replace each.
A block that starts with "On the machine of each store" runs once for each store. What the prose asks for, such as switching the traffic, is a function named by the step's title, and the test fails if that title is gone.
The audit guide checks itself: the supply from the balances, the sum of the holders, and the mints less burns that DuckDB finds in the Parquet export must be equal.
