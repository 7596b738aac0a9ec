# HEAD read a whole stream, even after its client had gone

## Found by

A model acting as an independent tester.

## Symptom

200 abandoned requests `HEAD /v1/meta` kept a store at full CPU and made other requests 503.

## Cause

A stream ends at a write error, and net/http discards the body of HEAD without one.

## Fix

The writer of every admitted route fails once a reply to HEAD has passed 128 KiB, when its header is fixed, and the connection stays open. Failing the first write would have let net/http state a wrong `Content-Length`.

## Test

`TestHeadRequestReadsOnlyTheStartOfAStream`.

## Cost

HEAD over HTTP/1.0 has no `Content-Length` for a stream. Speed not measured.
