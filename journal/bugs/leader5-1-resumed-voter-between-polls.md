# A restarted coordinator that voted between two polls caused no cold start

## Found by

`TestVoteOfARestartedCoordinatorWaitsForAnAbsentStore`, in 2 of 18 completed runs with the process stopped for 0.3 to 0.5 s every few seconds.

## Symptom

One coordinator was down and another restarted. The new leader reported a watermark without waiting for an absent store, although the restarted voter could have had an old disk.

## Cause

A term is cold if a voter has resumed its directory. The leader took that from its last poll of each peer, and a peer can start etcd and vote between two polls.

## Fix

Before a warm term, the leader probes each peer again that had refused the connection or answered without a server. The term is cold if that peer is now a voter.
The first version also counted one that does not answer. A tester showed that the shutdown of a host with the leader and a store then stopped the node, in 14 of 17 runs.

A peer whose last poll timed out is not probed again, since a paused leader would then delay each failover by 1 s. If it restarts and votes before its next poll ends, the term is still warm. That case is open, and `consensus/silent_voter_causes_no_cold_start.py` is an expected failure; it shows no lower watermark.
Probing such a peer too was rejected by reading: it cannot be told from one that was only cut off, so a healed partition would need an operator while a store is down.

## Test

`TestTermIsColdIfAVoterHasResumedSinceTheLastPoll` fails without the fix. With those polls delayed by 600 ms, the first test failed 20 of 22 runs without the fix and 0 of 20 with it.
`TestStoppedPeerThatFallsSilentIsNoResumedVoter` and `consensus/host_shutdown_causes_cold_start.py` cover the shutdown.

## Cost

A failover after a kill makes one more connection attempt, which is refused at once. If that peer's host has stopped answering since the last poll, the term starts up to 1 s later.
