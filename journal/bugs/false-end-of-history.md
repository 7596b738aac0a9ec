# Horizon's API denied ledgers that had closed

## Found by

Models acting as independent testers.

## Symptom

A 404, an empty last page, a healthy `/horizon/health` and no warning in `/v1/watermark`, for ledgers that existed:

| Case | Script in `testdata/bugs` |
|---|---|
| The node knew of up to 12 later ledgers | `clients/known_horizon_denies_closed_transaction.py` |
| The only store's disk blocked | `record/horizon_404_while_disk_is_blocked.py` |
| The leader blocked | `limits/blocked_leader_makes_horizon_404.py` |
| For 3 s after a pause of any length | `record/horizon_404_after_pause.py` |
| At the end of a sync | `record/horizon_404_at_end_of_sync.py` |
| At a store without a coordinator, during a later sync | `record/horizon_404_at_store_without_coordinator.py` |

The same decision refused too much in two cases: at each change of leader (`queries/secret_rotation_fails_queries.py`), and at a store of a synced node without a network that restarted while no coordinator ran.
`core_up` of `/horizon/health` stayed true without any coordinator.

## Cause

The store trusted the leader's last condition while the session lasted, joined it to the watermark of another instant, and tolerated a lag of 12 ledgers.

## Fix

[One function](../end-of-history.md) asks the leader during the request, and waits for each ledger that the node knows to be closed.

## Test

The tests of `internal/store/history_end_test.go`, `TestTipIsAsOldAsTheStartOfItsPoll` and `TestWatermarkWarnsExactlyIfTheNodeIsNotHealthy`.

## Cost

On a following node these requests take 1 to 2 ms longer, and need a coordinator. While it lags, each waits 3 s for its 503. `getHealth` fails during any sync.
