# Query API: encoding large replies

## Problem

The target mix is 5,000 requests a second: 75% `getTransaction`, 19% pages of 200 transactions and 6% pages of 10
ledgers. On a dense chain a page of ledgers is several megabytes, so the cost is base64 and copying, not lookup.

## Choices

- jrpc2 parses requests, but its HTTP bridge is not used: it passes each result through its server and client as JSON,
  so a page would be scanned and copied several times. This was decided from its design, not measured.
- Responses embed the SDK's types and shadow their XDR strings with byte slices. The field names stay the SDK's, and the
  encoder writes base64 directly without scanning it for characters to escape.
- Pages are encoded item by item through a 128 KiB buffer, and batches response by response.

## Measurements

[query-latency.md](query-latency.md) continues this entry. Measured with a benchmark that `sim bench` has replaced: one real store, a stub leader and the client in one
process, 2,047 ledgers, Zipf keys, a fixed schedule, latency from the scheduled time. The 32-core host ran other jobs,
with a load average of 11 to 31.

| Transactions a ledger | Encoding | p99 in ms for each run: `getTransaction` / 200 transactions / 10 ledgers |
|---|---|---|
| 20 | whole page | 7 / 12 / 10 |
| 260 | whole page | 268 / 310 / 347; 53 / 55 / 96; 59 / 63 / 101; 570 / 1,163 / 1,232; 87 / 92 / 128 |
| 260 | item by item | 353 / 442 / 489; 19 / 21 / 41; 1,160 / 2,818 / 2,884; 58 / 60 / 95 |

The last three whole-page runs alternated with the first three item-by-item runs. The host's noise exceeds any difference between
them, so no latency gain is claimed, and the dense goal of 10 / 30 / 75 ms is not shown. Item-by-item encoding is kept
because it bounds the buffer of a reply. In a profile of a whole-page dense run the server used about 5 cores, of which
base64 was 40% and system calls 20%.

The guess that page buffers caused most garbage was wrong: allocation fell only from 5.8 GB to between 4.7 and 5.4 GB per
25,000 requests, in the runs that were not overloaded. In a traced run the slowest requests coincided with collections.
An allocation profile attributes 1.7 GB to decompressing ledgers that miss the cache and 1.2 GB to listing transactions.
