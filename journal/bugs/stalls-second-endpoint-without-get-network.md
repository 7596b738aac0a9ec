# A second endpoint stopped a node from following one without `getNetwork`

## Found by

A model acting as an independent tester.

## Symptom

After `settings set` added a second endpoint, the watermark stood still.

## Cause

Only a single endpoint was exempt from the check of the passphrase. Chunks required the method of every endpoint that supplies meta.

## Fix

An endpoint without the method is compared with the others at the newest ledger that both have. It is used once one agrees, and refused while one differs or has no ledger in common.
While no other answers, the last result stands, or it is used like a single endpoint. Dropping the check was rejected: the highest tip counts, so an endpoint of another chain would supply anchors.

## Test

`TestEndpointWithoutGetNetworkIsUsedUnlessASiblingContradictsIt`, `TestNetworkWithoutGetNetworkSuppliesMeta`, `following/two_endpoints_without_get_network.py`.

## Cost

Up to four requests for each sibling, each minute until one agrees. A silent sibling delays that call by 2 s. Two such endpoints that contradict each other are both refused.
