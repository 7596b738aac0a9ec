# The race step

`TestStoresMakeTheObjectsOfDeepBuckets` failed under the race detector with six log lines about whole snapshots, and `cmd/ledgersync` took 1,061 s of its 1,200 s on 32 cores.
All times below are single runs on a shared, loaded machine.

## A timeout decided a fallback

A store abandoned a bucket after 20 s without data and answered 404, which a worker took as "no good copy". The simulated mirror recompresses a bucket before its first byte,
which under the race detector can take longer. Outside tests, any outage of the mirrors of over 20 s could make every chunk load a whole snapshot, from those same mirrors.

The test passed alone on four cores, and two runs with the mirror on one shared core did not fall back either. A mirror that holds back some deep buckets for 50 s gave loads of 49 s
without any abort, which contradicted the explanation. That was a second fault: a cached bucket kept the progress observer of its fetch, so the scrub, every 20 s, restarted the 20 s timeout.
With all deep buckets held back the caches stay empty. The old build then logged the same six lines, two for each of three chunks, and the new one none.

| Option | Verdict |
|---|---|
| No stall timeout in the cache | A store without a route to the mirrors holds its workers for the 5 minutes of the transient timeout, and shows no cause |
| A transient error, retried without end | Never ends if only the workers reach the mirrors |
| **A transient error. When all stores give it, the worker asks a mirror for one byte, and falls back if the stores fail again after an answer** | Chosen. The transient timeout bounds the wait. The cost: if no store reaches the mirrors, a chunk falls back after two rounds of 20 s for each of up to three stores, not after 20 s |

The simulated mirror also ran one recompression for each hedge, and a limit on their number made small files queue behind them. Requests for one path now share one.

## The time

| Cause | Measured | Change |
|---|---|---|
| Seven tests change the environment or the working directory, so they ran one at a time before all others | 97 s without the race detector | Each runs in a process of its own |
| Instrumented inner loops of libraries | Generating two small chains took 35 core-s, and 17 without the instrumentation of the compression and curve libraries | The end-to-end tests leave deflate and the curve arithmetic uninstrumented. They then miss a race on a buffer that only those loops access; all other packages' tests keep it |
| The race runtime sleeps for 1 s at each exit | Not timed apart | `atexit_sleep_ms=0` |
| Three other packages shared the cores | Not timed apart | The end-to-end tests run last, alone |

The package now takes 769 s and 3,940 core-s on seven cores, three tests at a time. Sharing generated chains was not built: the large ones differ, and the small ones cost little.

The libraries' instrumentation was later restored, because the step was less strict without it. With it, the package passed in 482 s on 18 cores, six tests at a time.

## Two nodes that ended without a trace

An idle, synced `sync` had once vanished in two tests. The harness of that time interrupted every command three minutes after its start, and both tests lasted longer. The node stopped
in order, and said so only on its standard output, which the harness dropped. Commit e641cc1 removed that deadline. No process uses a parent-death signal or a watchdog that ends it.

The harness also let two failures pass: a race in a supervised child, which `sync` restarts, and a hung command that exits with the expected code once it is interrupted. Both now fail.
