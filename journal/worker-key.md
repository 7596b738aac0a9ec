# A key for workers, and rotation of the cluster secret

**Problem.** Every process derived the same TLS key from one secret. Any of hundreds of preemptible workers could therefore vote, drain a store or lower `replicas`,
and a new secret needed a stop of the whole node.

## The key

| Option | Result |
|---|---|
| A certificate authority with a role in each certificate | One more signature check on each side of each of 24,000 connections between 500 workers and 48 stores |
| The shared key, and a token in a header for members | A worker could still pose as a server, and would be sent that token |
| A second port for workers | Another address in every configuration, firewall and message |
| **Two keys from the secret, each known by its public key** | The worker's file has its own seed and the members' public key. The handshake does the same work as before |

The members' certificate is unchanged, so a process of ad0d03ff still connects and is told of the protocol version.

`BenchmarkHandshake`, both sides on one core, 15 alternated runs on a shared machine, in µs (measured). Other jobs caused the spread.

| | Lowest | Median | Highest |
|---|---|---|---|
| Before | 728 | 845 | 1,018 |
| Member | 727 | 847 | 1,026 |
| Worker | 709 | 841 | 1,048 |
| Worker, with two secrets | 714 | 847 | 1,001 |

## What a worker reaches

`transport.Serve` refuses a worker on every route that is not listed, so a forgotten route fails closed. A worker that is given the cluster secret drops the members' key,
also under `sync` and in the simulator, so all those runs use the list. Workers overcome most errors, so a missing entry can show only as lost speed; the store logs refusals.

The list alone was not enough. Reading the listed routes found two by which a store acted for the worker with its own rights:

- `/store/clone-source` opened any location in the request: a directory of the store's machine, a bucket with the store's cloud credentials, or any URL. The leader now sends the stores
  the clone sources. The list of mirrors could not serve, since it lacks the discovered stores of a source, and drops a source that a repair may need later.
- The parameter `peer` was pasted into a URL. `peer=store:7702/v1/clone/backup?` made a store call any route of another with the members' key. It must now be `HOST:PORT`.
  Requiring a known member was rejected, because a worker may hear of a new store before its peer does.

Two things remain by design. Workers replay and prove, so the node believes their results; the alternative is to replay everything twice. And they read the sources, so they get those credentials.

## Rotation

The usual scheme, in which a process trusts all its secrets and presents the first, needs three rounds of restarts: add, swap, remove. Here the client lists the IDs of its secrets in the
server name, and the server names its choice in the certificate request. Any two processes with a common secret connect, without another round trip. Members restart twice, workers once,
and the order of the lines and of the restarts does not matter.

Reloading the secret without a restart was not built. It would have to find and close the connections of a removed secret, hijacked ones included, which a restart does by itself.

`TestClusterSecretRotatesUnderLoad` makes 14 restarts of 3 coordinators, 3 stores and 2 workers under queries that are never retried. In 16 runs, four at a time on three cores, none of about 92,000 requests failed.
