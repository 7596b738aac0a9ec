# Queries waited for seconds when a store restarted

## Found by

A sync on 175 workers under 500 queries a second. In the second in which a killed store restarted, the slowest 1% took 4.8 s.

## Cause

The store bound its query port, and then opened its segments. That syncs two directories and every segment of the last ten minutes, on a disk that still writes what the killed process left.
The kernel accepted connections meanwhile, so the clients of that store waited for the whole time. The logs of that run were not kept, so this is the cause of a reproduction.

| Simulator: eight stores, of which one is killed for 5 s beside the leader (emulated) | Slowest answer of that store after its return | Of any other store, in the same seconds |
|---|---|---|
| Syncs of 0.5 ms | At most 133 ms | At most 133 ms |
| Syncs of 1 s after the kill | 2,220 ms | Unchanged from a run without the slow disk: p99 of 56 to 75 ms |
| The same, with the fix | 183 ms | |

The other suspects were wrong: no peer waited for the store's internal port, since a read asks a disconnected store last, and the read barrier needs only a majority.

## Fix

The store opens its query port once it has opened its segments and joined its node. Until then a client is refused, as while the store was down. A socket that `sync` shares among its stores stays open,
and the other stores accept from it. The log line `store opened` has the duration.

| Rejected | Reason |
|---|---|
| Answer from the peers while the segments open | The opening checks the store's digests against its segments, and nothing may be served before that |
| Answer 503 meanwhile | A second handler with the error forms of three APIs, and a load balancer that checks only the port would send it clients |

## Test

`TestRestartingStoreOpensItsQueryPortOnlyOnceItAnswers`, in virtual time. It fails if the port opens before the segments.

## Cost

The store is absent for as long as before.

The first version reported a port that is in use only after the store had joined. Restarted every second, such a store connected 20 times in 20 s, and was never declared lost with a `store_timeout` of 5 s,
so its segments were not copied. The command now opens and closes the port once before it opens the directory. `TestStoreWithABusyQueryPortExitsBeforeItOpensItsDirectory` fails without that.
