# A clone whose source is shut down takes 10 minutes to catch up from a complete endpoint

## Found by

A model acting as an independent tester.

## Symptom

A finished clone without a `--mirror` restarted over one segment behind an endpoint that retained every ledger. It was `syncing` for 5 minutes and `halted` as `no_good_copy` for 5 more, and synced after 618 s. With the source running, it took about a second.

## Cause

`chooseFollowStart` starts at the tip's aligned range, and moves back only once the snapshots are recorded as bad. A refused connection is transient, so each attempt takes `transient_timeout`. The cause is from reading the code.

## Fix

[Every lease uses every source](../lease-sources.md). Before that it was left open. The scheduler does not know which ledgers the endpoint retains, and would have to run a follower from the watermark beside the one at the tip. That is not a small change.

## Test

`clones/dead_source_stalls_restarted_clone.py`.

## Cost

None.
