# A test requires all endpoints to reply within 500 ms of the first

## Found by

Repeated runs of the tests with pauses of their process.

## Symptom

`TestSeveralEndpointsCoverForEachOther` got no `MixedNetworksError`.

## Cause

A call to all endpoints waits 500 ms for the others after the first answer, by design. The test needs the reply of each.

## Fix

That timeout is a field of the client. The test checks its default, and then waits for every reply. Its other assertions are unchanged.

## Test

With pauses of 0.3 to 1.3 s, the test failed in 10 of 280 runs before, and in none of 300 after.
It still fails if the client returns at the first answer, or does not compare the passphrases.

## Cost

None.
