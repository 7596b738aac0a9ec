# Open: stores with a slow link to every coordinator rotate the leadership

## Found by

Seed 117 of the fault campaign, whose harness delayed each message of the stores by 1 s.

## Symptom

After the partition of the leader, each new one handed over within 1 to 3 s, and the node had no status for over a minute. The watermark did not fall.

## Cause

A store counts as silent after 1 s, and its polls of the other coordinators make each of them look like the better leader. The delay before a handover for stores starts again in every term.

## Fix

None was tried. A delay that grows across terms, as that for workers does, should end the rotation, but would also slow a second handover that is needed.

## Test

`leader/delayed_stores_rotate_leadership.py` is an expected failure. It showed four handovers within 10 s in 4 of 4 runs, and none without the delay.

## Cost

None.
