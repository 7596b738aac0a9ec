# Following real endpoints

**Problem.** Public Stellar RPC endpoints limit the page size and the request rate. The follower asked for 32 ledgers forever
against a limit of 20, ignored `Retry-After`, and sent 18 requests a second while idle.

- **Page limit.** The client first took the number from the error, or halved until a request succeeded, and kept that limit. A timeout did not shrink the page, and
  three "busy" errors left it at 2 for good. Now any failure halves it, and after four full pages one request probes twice the size. Each failed probe doubles that
  count, up to 256. Two simpler rules were rejected on paper: doubling after every success loses a 5 s timeout for each 4 s page, and growing only after a fast
  page never grows behind a fixed latency.
- **Rate limit.** A call waits for `Retry-After` plus jitter, eight times at most. An adaptive spacing between all requests was
  considered and dropped: three processes share one limit, so each would settle near 3 s, and the coordinator's two calls
  would never fit its 5 s timeout.
  That alone was not enough: at 1,000 transactions a ledger and one request a second, the follower got 21 pages of two ledgers a minute
  and needed 110 s to reach the tip. While it is limited, a process now polls every 3 s at most, and the follower asks for 32 MiB pages. That took 64 s (measured once each, under load).
  Without a rate limit the node sent 2.8 requests a second at 5 s closes.
- **Polls.** The old schedule polled every 20 ms from nine tenths of the shortest gap, and every 200 ms otherwise. The new one sleeps until just before
  the lower quartile of the last eight gaps and spends four polls up to their median. In the schedule's test (emulated time) that is under
  7 polls a close, with a mean delay below 0.1 s at steady 5 s closes and below 0.3 s at closes of 4.5 to 6.5 s. The price is that delay: it was about 0.01 s.
- **Several endpoints.** Round robin would put a dead endpoint's 5 s stall into every other poll, so the follower stays with one until it
  fails or shows no new ledger for 10 s. The coordinator asks all at once and takes the highest, so a lagging endpoint cannot make the node look current.
- **A slow endpoint.** Measured once each on a loaded machine, behind a proxy that takes 0.5 s for each ledger of a page. Following 1 s closes, the lag was 113 ledgers after 90 s
  and growing; with the rule above it was 1 from 50 s on. As the meta source of 255 ledgers, the sync had not ended after 120 s, and now takes 23 s. If the proxy serves one
  ledger at a time over all requests, concurrent pages of one ledger time out too, so that timeout also lowers the pool's concurrency: 199 s, against a floor of 127.

## Live ledgers during a sync

In a one-machine sync of `public`, the slowest live ledger was durable after 3 to 5 s. Timestamps in the follower, with 5 workers on 5 cores of a loaded machine, one run:

| Step | Time |
|---|---|
| Loading the snapshot | 4.8 s |
| Closing the 131 ledgers from the start of the aligned range, until their upload | 7.2 s more. `getLedgers` took 0.3 to 1.1 s for each page of 4 MiB, and executing 3.7 s in all, beside a chunk |
| Each later ledger | 0.1 to 0.7 s, most of it until the next poll. An upload took 6 to 90 ms |

So the slow ledgers are those that close while the follower catches up, and none waits behind bulk uploads. Two things changed: until two closes are known, polls are
250 ms apart instead of up to 1 s, and a page is decoded in 13 ms instead of 45. In one further run the catch-up took 5.4 s, which still misses the goal, and later ledgers 0.2 to 0.3 s.
Taking its checkpoints from the mirrors was not built: from protocol 20 the follower needs the endpoint's meta anyway.

## Rules for unusual endpoints

- An endpoint with a data lake serves more than the window that it states, so an internal error below that window is retried.
- An endpoint's passphrase is checked at its first use, and whenever its newest ledger moves by more than 64.
- When the leader discards a false tip, it keeps the hashes up to the last checkpoint that a mirror has confirmed. Above the tip, anchored ledgers come from the mirrors.
- Without an endpoint or `--network-passphrase`, the hash of an anchored transaction or of ledger 1 proves a state file's passphrase. If no source has results, that reads every header file below the lowest trusted hash first.
  If one of those is missing, the signatures of an anchored checkpoint prove it.
- Of the 64 trusted hashes that a restart compares with stored ledgers, single hashes are chosen before runs of consecutive checkpoints.
