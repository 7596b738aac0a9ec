# A node's `/archive` refused the cache bypass

## Found by

A model acting as an independent tester.

## Symptom

A node whose mirrors were a lagging node and a dead host stood for `transient_timeout` after the files were published, and status blamed the healthy node for status 400.

## Cause

After a 404 each request has the parameter `nocache`. The query port refuses unknown parameters, so the first 404 was never revised.

## Fix

`/archive` accepts the parameter. After a 400 the client also repeats the request with only `Cache-Control: no-cache`, since earlier nodes and other servers refuse it.

## Test

`TestRevalidationOmitsAQueryThatTheMirrorRefuses`, a case among the errors of `internal/query/handler_test.go`, and `mirrors/node_mirror_refuses_cache_bypass.py`.

## Cost

A revalidation at a server that refuses the parameter takes two requests.
