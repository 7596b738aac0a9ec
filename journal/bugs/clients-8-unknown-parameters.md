# Some routes ignored unknown parameters

## Found by

A model acting as an independent tester.

## Symptom

`/v1/audit?ledger=100` gave the report of the watermark, and `?acount=` a transaction without movements.

## Cause

Routes without parameters, and three that read theirs directly, did not call `parseParameters`.

## Fix

They do now. `/v1/clone/` is left out: only the program itself calls it, also from other versions.

## Test

`TestEveryRouteRefusesUnknownParameters` takes the routes from the OpenAPI description.

## Cost

Such requests change from 200 to 400.
