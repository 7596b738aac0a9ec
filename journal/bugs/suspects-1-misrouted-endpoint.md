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

This does not cover another network that lacks `getNetwork`, or a load balancer that sends only the request for the passphrase to the right network.
A foreign anchor that was saved stays until its endpoint is removed from `network`.

## Test

`TestEndpointIsRefusedOnlyWhileItLeadsToAnotherNetwork`, `TestEndpointOfAnotherNetworkStaysRefusedWithoutGetNetwork` and `leads/misrouted_endpoint_stops_following.py`.

## Cost

One request after each such step, and one for each use of an endpoint of another network; not measured.
