# Independent check of races, the HTTP client and paged replies

A model that wrote none of the code read [the races](transfer-races.md), [the client](http-client.md) and [paged replies](paged-replies.md), and reproduced each suspicion on local servers.

## Faults found

Each has a test that failed before its fix.

| Fault | Fix |
|---|---|
| A 307 from an object store carried Google's bearer token, or the signature and the access key ID of S3, to another port. The SDK's client leaves `Authorization` to `net/http`, which compares only domains | Object stores use `ConfineCredentials`, like mirrors. The client for Google's tokens posted the refresh token along a 307, and now refuses another origin |
| A refused resumption kept its `Retry-After` to itself, and a resumption ignored that of other requests | The breaker gets it when the reply arrives, and a resumption waits for the breaker. A late response is not replaced meanwhile |
| If the local disk damaged the temporary file of a rival, its mirror's answer was "invalid", although that copy had just verified | After a failed verification the file is compared with its checksum. If it differs, the same mirror is asked again |
| No retry starts while the consumer reads a copy. If a bad copy took longer than `transient_timeout`, a good mirror with a 5 s outage at the start was never asked again, and the file had no good copy. A race hides this only if the good mirror is four times faster | A mirror's first invalid answer gives each overdue retry one more attempt |
| An attempt waited up to 1 s for *each* page. After a slow first byte, a client above 128 KiB/s kept its grant for the whole download, and others got 503 | While requests wait for memory, that limit applies to all pages of an attempt together. Applying it always would make fast clients of an idle store repeat work |

## What held

- 1,500 random fetches of a 6 MiB bucket, in virtual time, after the first three fixes. Each had 2 to 4 mirrors with corrupt, truncated or differently headed copies, 50 kB/s to 100 MB/s, with or without ranges, resets and 429.
  None returned wrong bytes, rejected a good mirror's file, preceded a `Retry-After`, or left a temporary file. One of 150 earlier runs failed with "no good copy", which led to the fourth fault.
- 20 requests to real stores of this build and of ad0d03ff, on 127 ledgers of 1,000 transactions, with replies of up to 14 MB. 19 replies were byte-identical, one of them a 400. The JSON statement has a new note and the same rows.
  80 concurrent slow clients, over HTTP/1.0 and 1.1 with `query_memory_mb` 128, got the bytes of a fast one.

## Read, and not reproduced

- A resumption gives up if `Retry-After` has over 5 s left, and the file starts again. That now includes a `Retry-After` that another request received.
- When a race beats a download in pieces, the mirror of the first piece gets the transient error, whichever mirror was slow.
- Over HTTP/1.0, a CSV statement without `to` keeps its `Content-Length` if it outgrows its grant before the first byte. If the watermark has advanced meanwhile, the client gets a broken connection.

## The changed tests

| Test | Verdict |
|---|---|
| The breaker's two tests, the padded bucket with a failing good mirror, the demoted mirror, the budget's tests | As strict |
| `padded_bucket_without_stated_size.py` | It was an expected failure. It now checks `max_bucket_mb`, and not the default |
| `TestLargeRPCBodiesAreReadWithinABudgetThatSmallOnesBypass` | Weaker, by design: every connection may hold 256 KiB of a body without a grant, for 2 KiB before. The limit on connections bounds that |
| The paused downloads | The same promise or a stricter one, but on a stub of the connection. Handler and socket meet only in the scripts of `limits/`, and the stub never took a page in time, which hid the fifth fault |
