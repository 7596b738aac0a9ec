# Status did not name an unusable second endpoint

## Found by

A model acting as an independent tester.

## Symptom

An endpoint that was dead or of another chain gave no error while another answered.

## Cause

A poll reported an error only if every endpoint failed.

## Fix

Each endpoint keeps the failure of its last poll, and status lists one that has lasted for 10 s.

## Test

`TestLastingFailureOfASecondEndpointIsListed`.

## Cost

None.
