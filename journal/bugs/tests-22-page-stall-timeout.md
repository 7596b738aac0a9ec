# A pause of the test process shrinks a page

## Found by

Repeated runs of the tests with pauses of their process.

## Symptom

`TestPageShrinksOnAnyFailureAndGrowsAgain` counted 7 failed requests, and expected at most 6.

## Cause

Its stall timeout of 1 s also applied to the requests that should succeed. One that timed out halved the page and restarted the probes.

## Fix

The subtest `timeout` runs under `testing/synctest`, where only an unanswered request times out. The others keep the default stall timeout. The assertions are unchanged.

## Test

With pauses of 0.3 to 1.3 s, the test failed in 18 of 26 runs before, and in none of 28 after.
It still fails if a timeout does not shrink the page, or if the delay between probes does not double.

## Cost

None.
