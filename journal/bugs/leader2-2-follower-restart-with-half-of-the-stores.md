# Open: with half of the stores down, a follower's restart ends status

## Found by

A model acting as an independent tester.

## Symptom

With one of two stores down, status and RPC are 503 after the restart of a following coordinator, until that store returns or is drained.

## Cause

It is the cost of [leader 11](leader-11-half-confirms-replaced-leader.md): exactly half of the stores confirm a leader only while no coordinator has left.

## Fix

None. The bug that this rule fixes lowered the watermark. Three stores avoid it.

## Test

`consensus/follower_restart_with_one_of_two_stores.py` is an expected failure.

## Cost

Availability, as above. 3652da2 answered.
