# A racing request overtakes the reply with `Retry-After`

## Found by

A CI run.

## Symptom

`TestRetryAfterIsHonored` failed once in `go test ./...`: the file arrived after 331 ms.

## Cause

The refusal took over 200 ms, so a second request raced the first before the pool knew of it. That is the documented behavior.

## Fix

The test allows its mirror one request at a time. Its assertion is unchanged. CI now runs an eighth as many packages at once as there are cores, as its race step did.

## Test

With the refusal delayed by 700 ms, the old test fails and the new one passes. The new one fails if the pool ignores `Retry-After`.

## Cost

CI no longer runs the tests under the full load of a plain `go test ./...`.

## Second reading

A second model found the test as strict as before. The refusal frees the only slot, so a retry or a racing request within `Retry-After` still fails it, and its lower bound on time cannot fail under load.

The lower number of packages at once in CI is no part of that fix. It lowers the load under which every test runs, though it changes no assertion. It was left in place.
