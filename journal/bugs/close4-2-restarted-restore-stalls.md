# Open: a restore without a mirror stalls after a restart in its last segment

## Found by

A model acting as an independent tester.

## Symptom

In [the case of a short retention](final4-5-restore-stalls-at-digest.md), a restart left the node without progress or an error for over 99 s. With a `publish_grace` of 10 s it recovered. With the default, one run ended halted, because the endpoint no longer retained the next ledgers.

## Cause

A new leader asks the clone sources only once the follower's block is due, after `publish_grace`.

## Fix

None was tried.

## Test

`restore/restarted_restore_stalls.py` is an expected failure.

## Cost

None.
