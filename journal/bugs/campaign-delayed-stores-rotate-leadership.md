# Open: stores with a slow link to every coordinator rotate the leadership

## Found by

Seed 117 of the fault campaign, whose harness delayed each message of the stores by 1 s.

## Symptom

After the partition of the leader, each new one handed over within 1 to 3 s, and the node had no status for over a minute. The watermark did not fall.

## Cause

A store counts as silent after 1 s, and its polls of the other coordinators make each of them look like the better leader. The delay before a handover for stores starts again in every term.

The rotation is not the only cause of the outage. In a build that never hands over, a store answered 0 of 8 status requests in each of 4 runs.
With a constant delay of 1 s the watermark advanced, but the store's request to the leader exceeded its 3 s. The script's proxy delays a message by 1 to 2 s, and the stores' sessions then reached their timeout of 2 s while they opened.

## Fix

Tried and undone: until a store has sent its inventory, a poll that the leader answers counts as a report. That ended the rotation, but kept a new leader that alone has a slow link.
Each run killed the leader, and counted handovers for 25 s:

| Delay of the stores' messages | Without the change | With it |
|---|---|---|
| The script's, to every coordinator | 2 to 22 handovers in 4 runs | None in 6 runs, and still no status |
| 1.3 s to every coordinator | 2 and 12 handovers | None in 3 runs, and the watermark advanced |
| 1.9 s to the new leader only | One handover and a working node in 6 of 6 runs | No handover and no status in 8 of 8 runs |
| 1.6 s to the new leader only | No handover and no status in 5 of 5 runs | The same |

The last row is a second form of the bug: the leader stays although the stores work with the others. The likely cause is that the hello of each failing session restarts the delay of the handover.

A leader cannot tell whether the links to the others are as slow as its own. A fix needs the stores to compare them, and timeouts of sessions and calls that allow for the round trip.
A delay that grows across terms, as that for workers does, was not tried: it would slow a second handover that is needed, and would not restore the status.

## Test

`consensus/delayed_stores_rotate_leadership.py` is an expected failure. It showed four handovers in 10 of 12 runs, and none without the delay. The second form has no script.

## Cost

None.
