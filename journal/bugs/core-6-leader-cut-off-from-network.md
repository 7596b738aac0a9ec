# A leader that could not reach the network endpoint kept the node from being ready

## Found by

A model acting as an independent tester.

## Symptom

`/readyz` and `getHealth` failed for the whole partition, although the other coordinators reached the endpoint. With `--engine none` the watermark stopped.

## Cause

Only the leader polled the tip.

## Fix

A request that fails, gets the status of a proxy or an address filter, or has no response for 2 s is sent through the next coordinator, over the peer port. The route that answered stays preferred. The leader keeps one client, so `Retry-After` and the check of the passphrase hold across routes. A new node's search for its passphrase uses the same routes.

A transfer of the leadership was rejected: it alternates without end if one coordinator reaches only the stores and another only the endpoint.

## Test

`TestLeaderReachesTheNetworkThroughAnotherCoordinator`, `TestRelayReplacesAFailingRoute`, and `following/leader_cut_off_from_network.py`.

## Cost

Not measured. An endpoint that fails in one of these ways for everyone gets each request of the leader three times.
