# Drained stores that kept running ended a cold start

## Found by

A model acting as a developer, as the cost of [leader 5](leader-5-follower-restart.md).

## Symptom

A follower and two of three stores were paused, and the stores were drained. They resumed beside a coordinator with an old disk, and reported 2055 after 2102.

## Cause

A majority of running stores ended a cold start if a running coordinator had seen a leader. All of them can have missed the drains.

## Fix

That rule is deleted. The leader waits for the third store, which has the drains.

The [rule for the count](leader-13-restart-after-drain.md) stays. It needs every store that a record, `store_names` or a members file lists, so it errs only within [K3](k3-count-without-members-file.md).

## Test

`TestVoteOfARestartedCoordinatorWaitsForAnAbsentStore` replaces the test of the deleted rule, and fails with that rule. `drained_majority_confirms_old_catalog.py` showed the bug and passes.

The recovery model had assumed that a drained store restarts. It no longer does, but 4,000 histories did not reach this case with the old rule.

## Cost

Leader 5 is open again.
