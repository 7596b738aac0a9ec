# Running the roles as children of `sync`

## Problem

`sync` must start about 33 processes quickly, restart any of them at the same address, keep `--listen` answering, and
leave no child behind, even after SIGKILL.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Ports of restarted children | Pick a free port and close it; pass listening sockets; keep the port bound without listening | The third. A closed port can be taken by one of the workers' many outgoing connections. An inherited listener makes a dead coordinator look paused, so that peers wait for a timeout instead of getting a refusal. With `SO_REUSEADDR` on both sockets, Linux lets the child bind the reserved port. Other systems get the first option. |
| The `--listen` endpoint | On `store-0`; a proxy in `sync`; `SO_REUSEPORT`; one socket inherited by all stores | The last. It costs no copy, a dead or paused store stops accepting, connections queue during a restart, and a port in use is found before anything starts. The descriptor is duplicated by hand, because `exec` makes the file of `TCPListener.File` blocking, and that mode is shared with the running stores. |
| Children after SIGKILL | `Pdeathsig`; polling the parent ID; a pipe | A pipe whose only writer is the parent. It is portable and does not depend on the thread that forked. |
| Settings of children | Arguments; a generated file; the environment | Mirrors and the network go in the environment, since their URLs may hold credentials and arguments are public. Every flag already has a variable, so this needed no second format. |
| Releasing workers | Workers exit when idle; `sync` stops them | `sync` stops them. Exit code 0 then always means that something else ended the worker, and it is restarted. |
| Recognizing another chain | Record the trusted hashes of each run; compare with stored ledgers | Stored ledgers. The first design recorded the trusted hashes, but then a mistyped hash in the first run would make the corrected one "another chain". Segments hold only proven ledgers, and one comparison at the highest trusted ledger that is stored covers all below it. |
| etcd ports | Keep them, and delete the catalog if one is taken; let the catalog re-form | They are kept in `layout.json`. The deletion was written and then removed, because the catalog re-forms by itself. |

The preflight refuses only what points to a wrong URL: a refused connection, an unknown host, a bad certificate, or no
archive. A 503 or a reset is a warning, because a sync must survive an outage of every mirror. A mirror without a root
state file is probed by its first header file, since real archive copies lack that file.

## Measurements

Measured once each on 32 shared cores under other load; none of the rejected options was timed.

| What | Result |
|---|---|
| Restart of a synced 50,000-ledger node with 30 workers, to `synced` | 0.14 s |
| A 639-ledger sync over HTTP with 2 workers, from the start of `sync` | 0.12 s |
| SIGINT to the exit of `sync`, with its remaining 4 children | 0.04 s |
| Stored bytes for 50,000 ledgers with 75 MB of uncompressed transactions | 307 MB, where the preflight's factors give 475 MB |
| Stored bytes for 2M ledgers with 10M transactions | 14.9 GB. A first factor of 5 bytes for each byte of transactions was too low for this chain, so it is 6 |

The thread limit of a worker (four times its share of the cores) and the default worker count are not tuned.
