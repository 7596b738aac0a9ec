# An endpoint that led to another network for 3 s stopped the node from following

## Found by

A model acting as an independent tester.

## Symptom

The node kept the higher tip of the other network as its target, and was never `synced` again, also after a restart. Status had no error.

## Cause

The passphrase of an endpoint was requested once and cached, so its later replies became anchors without a check. A wrong passphrase was cached too.

## Fix

If a reply names a newest ledger more than 64 from the endpoint's last one, the passphrase is requested again before the reply is used.
A wrong passphrase is requested again at each use. The first attempt let the failures of those requests add up until `getNetwork` counted as not offered,
which an existing test caught; now only the right passphrase clears such an endpoint.

That did not cover another network that lacks `getNetwork`, or a load balancer that sends only the request for the passphrase to the right network.
No separate request can vouch for a reply. The lasting damage came from values that could only rise, so each can now fall:

- If healthy answers advance for 15 s below the target, the leadership restarts without the anchors above the highest of that answer, the watermark, the trusted hashes and the mirrors' verified checkpoint.
  Lower anchors stay, so no header walk is repeated. An endpoint that is down, frozen or unhealthy withdraws nothing.
- If the network passes the foreign tip sooner, the hash of an unstitched checkpoint is requested again with the next one. A difference is a conflict, which resets the anchors.
- A worker's newest ledger is that of the endpoints' last replies.
- A follower that has skipped to a foreign window ends, and a new leader cancels one that starts above its tip. Without these two, the first attempt was `synced` only 35 s after the fault, at a checkpoint ledger.

Until then `target` is the foreign tip, and the node is not `synced`. An endpoint without `getNetwork` that keeps leading to another network is still believed, as any source of trust is.

## Test

`TestEndpointIsRefusedOnlyWhileItLeadsToAnotherNetwork` and `TestEndpointOfAnotherNetworkStaysRefusedWithoutGetNetwork`.
`TestWithdrawnTipIsNoLongerTheTarget`, `TestForeignCheckpointThatTheNetworkHasPassedIsCorrected`, `TestLatestSeenFallsAfterAForeignTip`, `TestFollowerEndsAfterASkipToTheWindowOfAnotherChain`
and `TestAdoptedFollowerAboveTheTipIsReplaced` fail without the second part.
`following/misrouted_endpoint_stops_following.py` shows the bug on e56eedc with `--balanced` or `--no-get-network`. It now finds the node `synced` about 20 s after the fault.

## Cost

One request after each such step, one for each use of an endpoint of another network, and one for each checkpoint while the node is behind; not measured.
If the foremost endpoint fails and another lags it by over 15 s while it reports itself healthy, the leadership restarted once, which was [a bug](fixes3-1-failing-endpoint-withdraws-tip.md).
