# Horizon's history API

## Problem

Exchanges credit deposits with code written for Horizon. It could not talk to a node, and `/v1/` has no cursor that survives an empty page, no row IDs
and no stream. Horizon's clients stop at an empty page and take a 404 as final, so the pages of `/v1/`, which may end early, could not be reused.

## One decoding

`decoded` had nearly all of Horizon's operation fields, as maps. The options for the SDK's 27 response types:

| Option | Result |
|---|---|
| Fill each type by hand | A second copy of 400 lines of rules. Not built |
| Encode the map as JSON, and decode that into the type | Two more JSON passes for each operation. Not built |
| Assign the map to the type by its JSON names, with reflection | Chosen: 90 lines, and the few differences are one function |

The first version used `reflect.VisibleFields`, which hides an asset's `Type` behind the operation's `Type`. With that fixed, all 1,800 recorded replies of
served routes for a generated chain, and 66 for public ledgers of protocols 20 to 30, were equal at once.

A record is encoded with relative links and without its XDR. The base URL and the base64 are spliced in for each client. So one encoding serves
every host, and megabytes of base64 bypass the JSON encoder. The markers contain unescaped quotes, which no JSON string can.

## Speed

Measured on a chain of 1,013,799 transactions of the public mix, for the 2,645 accounts with at least 50 payments, drawn uniformly by 8 clients. The store had
4 cores of a machine with a load average above 100, so the times are high. Horizon's figures are from an earlier run, with a warm database.

| Step | 50 payments, core-ms | 50 transactions, core-ms |
|---|---|---|
| Horizon | 9.6 | 50 |
| Participant keys, whole ledgers read | 26.2 | 31.3 |
| Single transactions read from format 3 | 14.2 | 22.4 |
| Only the shown operation decoded | About 10 | 19.6 to 23.8 |
| A cache of each account's operations in a ledger, warm | 0.9 to 1.1 | Not cached |
| The final code with an empty cache | 8.8 | 21.0 to 22.8 |

I expected the encoding to dominate. It was the decoding: most of these payments are one operation of an airdrop of 100, and decoding the envelope and the result
took a quarter of the request. Now the envelope is spliced to hold one operation before it is decoded.

Four fifths of a cold page are the 50 reads of single transactions, so **a cold page of payments costs about as much as Horizon's warm one**. The cache
removes that for the pages that clients repeat. Its entries are per ledger, not per page, so a new payment or another cursor still finds the rest. Transactions
are not cached: they are 30 times as large.

A market maker with 9 payments takes 2 ms, since the index has a key for payments alone.

## Streams

A stream's state is a paging token, so it needs no session and resumes anywhere. One goroutine reads each new ledger, indexes its transactions by participant and wakes
all streams. Searching the ledger's bytes for each account would take 5,000 passes over it. A stream that is behind uses the path of a page. It copies at most a page of events
and holds nothing while it writes. A test compares the two paths for every account of a chain up to protocol 30.

Measured with 5,000 streams and their clients in one process on 3 cores: 190 ms from the watermark to the last client. With three real store
processes on 3 cores that followed a network, and 5,000 streams from another process, the last event of each of 16 ledgers came at most 92 ms after
`/v1/watermark` first showed the ledger.

The first limit was three quarters of the port's connections. With the common limit of 20,000 descriptors that gave 3,750 streams, and the benchmark failed. Streams now
leave the port's slots for a pool of their own.

Both SDKs send `cursor=now` again if a stream ends before its first record, and lose what happened between. Such a stream therefore ignores the 55 s timeout
and the loss of the quorum. [A later entry](stream-cuts.md) adds an ID for an `EventSource`.

## 404 and 503

Every 404, short page and "latest" passes through [one function](end-of-history.md). Errors of the backend can only
become 503. Unserved routes are 501, not Horizon's 404 `not_implemented`, because clients take any 404 for absent data.

## Events in exported lakes

`--classic-events` derives the events in the exporter, so the node's meta and its digests do not change. For 16,169 transactions of recorded public ledgers whose producer emitted
events, ours are equal byte for byte. `getLedgers` stays without them: other nodes follow and check that method, and it would have to decode every ledger that it now copies.

## Reproducing the figures

The costs of a page were measured on a chain of a million transactions, for accounts with at least 50 payments, with 8 clients on a busy machine. A store reads and encodes a new ledger once for all its streams;
`go test ./internal/query -run '^$' -bench 5000Streams -benchtime 5x` measures their delay.
