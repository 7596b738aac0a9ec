# Open: an election is slow soon after a long partition

## Found by

A model acting as an independent tester.

## Symptom

The packets of the leading coordinator were dropped for 29 s, and its successor was killed 4 s after the link had returned. There was
no leader for 22 s instead of 3 s, and for 48 s after a partition of 58 s. 3652da2 has the bug too.

## Cause

The Raft streams survive the partition and wait for TCP's next retransmission; the delays match the timers that `ss -tno` shows. The listener
for catalog peers lacks the 5 s timeouts of etcd's own.

## Fix

Not attempted. `TCP_USER_TIMEOUT` on accepted peer connections could end such streams. A write deadline alone may not fire, since heartbeats fit the send buffer.

## Test

`testdata/bugs/leader/election_after_long_partition.py`, as an expected failure. It showed the bug in 3 of 3 runs, and its control passed.

## Cost

Not measured.
