# A running fetch ignored a new meta source and a new token

## Found by

A model acting as an independent tester.

## Symptom

While the only meta source answered 503 or 401, `settings apply` added another source or replaced the token. The watermark stood until `transient_timeout`, and the new URL got no request.

## Cause

`Source.fetch` took one snapshot of the members, and kept it for as long as the pool retried.

## Fix

A fetch lasts only as long as its members. `Configure` ends that context if the set has changed, and the fetch starts again unless its caller has already seen a batch.
A network endpoint never equalled its previous configuration, so each change of a cap replaced it. It is now kept.

Looking the members up at each use was rejected by reading: the pool and the members change in two steps, so a fetch could sleep through the second.

## Test

`TestRunningFetchUsesAnAddedSource`, `meta/added_meta_source_is_ignored.py` and `meta/rotated_meta_token_is_ignored.py`.

## Cost

A change of the meta sources repeats the downloads in flight, and restarts their `transient_timeout`. Not measured.
