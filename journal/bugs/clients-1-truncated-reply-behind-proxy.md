# A broken statement was saved as complete behind an HTTP/1.0 proxy

## Found by

A model acting as an independent tester.

## Symptom

Behind nginx with its defaults, a store was killed during a download. `statement` exited 0 with 565 of 205,225 lines. A bucket that broke off was cached as immutable, with 1.5 of 141 MB.

## Cause

The only sign of a broken stream was its missing last chunk. An HTTP/1.0 reply has no chunks, and an abort or a kill closed the connection just as a success does.

## Fix

- The command builds its CSV from JSON pages, which mark their own end, whatever lies between it and the node. A truncated page is requested again. A row has `memo_bytes` where JSON cannot hold its memo.
- During an HTTP/1.0 request the socket has a linger time of 0, so an abort, and also SIGKILL, sends a reset, which nginx passes on as a failure.
- A TCP relay may turn that reset into an orderly close. So the two formats without an end mark, CSV and the meta stream, get a `Content-Length` over HTTP/1.0 from a first pass, and a
  streamed bucket, whose gzip trailer marks its end, is not cacheable.

Refusing HTTP/1.0 with 505 was rejected: it would break working deployments. Waiting for a whole bucket to learn its length would exceed a proxy's timeout, and needs disk space.

## Test

`TestStatementCommandDetectsTruncationThatAProxyHides`, `TestOnlyABrokenHTTP10ReplyEndsWithAReset`, `TestStreamsOverHTTP10HaveALength`, `TestBucketWithoutALengthIsNotCacheableOverHTTP10`.

## Cost

Over HTTP/1.0, CSV and meta are computed twice, and streamed buckets are not cached. The command decodes JSON; see [the slow statement](leads-5-slow-statement.md).
