# An endpoint that answered 429 only to `getNetwork` was not followed

## Found by

A model acting as an independent tester.

## Symptom

After an outage of over 64 ledgers, the endpoint was not followed for the 45 s observed. Status named it. With 500 it was followed.

## Cause

A large step of the tip repeats the check of the passphrase. A 429 never counted toward the failures after which the method counts as not offered, so the check never ended.

## Fix

Eight such replies count as not offered, if another method answers between them. A 429 for any other method restarts the count, so a limit on all requests does not skip the check.

## Test

`TestEndpointThatLimitsOnlyGetNetworkIsFollowed` fails without the fix. `TestRateLimitOfSeveralMethodsDoesNotSkipThePassphrase` covers the restart of the count. There is no script.

## Cost

The endpoint is used only after eight retry delays, about 10 s without `Retry-After`. That header still pauses every method, also at the later checks, which are a minute apart.
