# The failure of the foremost endpoint counted as the withdrawal of its tip

## Found by

A model acting as an independent tester.

## Symptom

Beside an endpoint that lagged by 25 s, the leadership ended. With one of two stores down, status and RPC then stayed 503. If it failed 30% of its requests, followers moved to the lagging one. Both were regressions of 4fa9a3d.

## Cause

The newest ledger was taken only from the endpoints whose last request had succeeded.

## Fix

An endpoint's last answer stands until it gives another, or proves to be of another network.

## Test

`TestFailingEndpointKeepsItsLastAnswer`, `withdrawal_ends_status.py` and `flapping_endpoint_beside_lagging.py`.

## Cost

A foreign tip stays the target if its endpoint never answers again, until that is removed or the leader changes.
