# Status page, metrics and audit report

## A page behind a bearer token

A browser cannot send a bearer token when it navigates. Three options were considered, and only the last was built.

| Option | Why not |
|---|---|
| Exempt `/` from the token | "Every request but the probes is refused" stops being true |
| Challenge with basic authentication | The browser asks for a user name that means nothing, and resends the token unasked |
| Send the page as the body of the 401 | Chosen. The page holds no data, asks for the token and keeps it for the tab |

This needs one document, since a separate script would get a 401 too. The style and scripts are inlined, and the content
security policy lists their hashes. Trusted Types makes any later use of `innerHTML` an exception, which fails the tests.

187,500 segments do not fit a bar of 1,200 pixels: a chunk of 500 segments would be 3 pixels. Eight rows give it 25. A
blocked segment is 0.05 pixels wide even so, and is drawn last at 5. Charts sampled by the page would start empty in the
middle of a 4-hour sync, so the leader keeps up to 360 samples and halves their rate when it is full.

## Metrics on the query port

The first version served the store's own registry there. Under `sync` all stores accept from one socket, so consecutive
scrapes reach different processes and counters would appear to reset. The query port now exports only node-wide series,
from a linearizable status, and the leader exports the same ones through the same collector.

## The audit report

A segment's line is about 470 bytes (measured), so 187,500 segments and 750,000 trusted hashes make about 160 MB
(projected). One reply would hold the leader's memory and exceed the 2 s limit of a call. The store streams the report
from pages of 16,384 items. Only the summary needs a quorum: stitched receipts never change, so a new leader continues
the list. The counters are not persisted. Processes report totals since their start, and a persisted sum would count the
survivors of a failover twice unless each process's last report were persisted too.

## What running the manual found

| Step | Finding | Change |
|---|---|---|
| SIGTERM to a worker | Its lease counted as lost | It no longer does |
| A batch of `--exit-when-idle` workers beside two permanent ones | The node kept the first two by name, so the batch might never end | Permanent workers are kept first, and get the follower's lease |
| A mistyped trusted hash | 15 s at 0%, and then a halt | A warning after one header fetch |
| A wrong secret | Nothing in the log for 10 s | It is named after 3 s |
| Several machines | No checks before the sync | `ledgersync check`. It estimates 16 GB for the standard chain, whose node has 15 GB |
| 91 respelled configuration, scenario and trusted hash files | None was misread; 22 were refused with the cause | None |
| A network endpoint that fails after its first answer | The last segment waited for the follower, although trusted hashes covered it | Chunks take it over after 5 s |
| `go test -race ./...` on 32 cores that other jobs also loaded | Clusters in the catalog and store tests hit their own timeouts | CI runs 4 packages and 8 tests at a time |

## Alerts for several nodes, the age of a backup, and fewer replicas

The rules aggregated over all targets, so in a shared Prometheus a healthy node hid another's lost leader or lost workers. They now group by the target label `node_id`. The processes
cannot export that label themselves, because `up` and the absence of a leader need it when nothing answers. `node` and `cluster` already have meanings in Kubernetes.

A node does not see the end of a backup, and one whose data passes through the command never reaches a store's backup route. Keeping a time in the record would let a query token change the record.
`backup --metrics-file` writes a file for node_exporter instead, as periodic jobs usually do.

Lowering `replicas` asks on a terminal. Refusing it without a terminal and without `--yes` would be safer, but would break scripts and service units that follow the manual of ad0d03ff.
