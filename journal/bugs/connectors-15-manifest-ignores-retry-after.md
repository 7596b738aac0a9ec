# `Retry-After` was ignored for a lake's manifest

## Found by

A model acting as an independent tester.

## Symptom

A meta source that answered 429 with `Retry-After: 30` got 8 to 10 requests in 20 s.

## Cause

Each refused request for the manifest was followed by an RPC call from a new client, and both errors became text.

## Fix

That refusal reaches the pool unchanged, and a source keeps one RPC client.

## Test

`TestRetryAfterOfTheManifestIsHonored`.

## Cost

None known.
