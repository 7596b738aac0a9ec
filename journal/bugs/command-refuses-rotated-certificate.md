# A running command refused the node after a certificate rotation

## Found by

A model acting as an independent tester.

## Symptom

After a rotation and a restart of the store, `status --wait --config` never returned.

## Cause

The client read the pinned certificate once.

## Fix

If the server has another certificate, the client reads the file again. It still accepts the first one, since a store reloads with a delay.

## Test

`TestPinnedCertificateFollowsItsFile`.

## Cost

One read of the file for each connection after a rotation.
