# An election was slow soon after a long partition

## Found by

A model acting as an independent tester.

## Symptom

The packets of the leading coordinator were dropped for 29 s, and its successor was killed 4 s after the link had returned. There was
no leader for 22 s instead of 3 s, and for 48 s after a partition of 58 s. 3652da2 has the bug too.

## Cause

The Raft streams survive the partition and wait for TCP's next retransmission; the delays match the timers that `ss -tno` shows. The listener
for catalog peers lacks the 5 s timeouts of etcd's own.

etcd's dialing side has none either: it sets them in `http.Transport.Dial`, which its `DialContext` overrides.

## Fix

Accepted peer connections have a `TCP_USER_TIMEOUT` of 5 s. The accepting side writes the streams, and posts its messages while it has none. Those requests have no timeout and etcd offers no hook for one, so their connections are not reused.

The other internal connections were read for the same mistake. Sessions and catalog probes have HTTP/2 pings on both sides, calls to the leader time out, and transfers and relays have stall timers or deadlines.

## Test

`TestPeerConnectionsDoNotSurviveAPartition` fails without the fix. `election_after_long_partition.py` passes, with a leader after 1.2 s instead of 21.9 s (one run each).

## Cost

Each message takes a TLS handshake until the reader's keepalive, after 30 s, finds its stream closed; not measured. Only Linux has the timeout.
