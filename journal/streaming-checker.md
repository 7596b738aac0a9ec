# A checker that streams

`sim check --recorded-only` took 26 GB on `public-cluster.json`, so that run had no verdict. It checked 8 checkpoints for each of 16 stores at once,
held each one's records as decoded SDK values, and ran with `GOGC=400`.

The measurements use a chain of 8,192 ledgers with 155 transactions each, which is the density at the end of `public-cluster.json`. One store is
listed 16 times, so that 128 checkpoints run at once. The store and the checker shared three cores of a loaded machine. Each figure is one run.

| Full check after 4 s of queries | Peak RSS | CPU | Time |
|---|---|---|---|
| 3b8b471 | 18.1 GB | 220 s | 92 s |
| One ledger of each checkpoint at a time, the SDK's views, and base64 outside of `encoding/json` | 1.9 GB | 46 s | 38 s |
| And the default `GOGC`, no hash of meta that no reply claimed, and the changes below | 1.1 GB | 45 s | 34 s |

Profiled without the clients and their sampling of the reference, the check of the second row took 24 core-s, or 19 µs a transaction: 39% SHA-256, 14% inflate, 14% validating and splitting meta, 8% system calls.

Reading back only the ledgers that replies name would be faster still, but it would check less, and a content digest needs its checkpoint's earlier ledgers.
The views could have been less strict than the decoder, and the base64 path than `encoding/json`, so a test compares each pair on changed bytes.

## The clients

The guess that only the check needed memory was wrong. With 150 s of 500 requests a second, the streaming checker still reached 18.4 GB. A `getLedgers`
reply has 5 MB, the client fell behind in decoding those, and each of up to 4,096 waiting requests held a pooled buffer that such a reply had grown.
The backlog was also reported as the node's latency.

| `--recorded-only`, with the reference over HTTP | Replies | Peak RSS | p50; p99 of data queries |
|---|---|---|---|
| Streaming check | 73,000 | 18.4 GB | 3,168; 9,738 ms |
| And meta of RPC replies outside of `encoding/json`, a pool for each kind of request, and no buffer before the reply | 84,000 | 1.3 GB | 5.8; 104 ms |

The three changes were not measured apart. Builds and tests ran on the same cores during the first run only, so the rows overstate the gain in latency.
