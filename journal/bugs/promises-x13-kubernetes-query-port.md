# The Kubernetes manifests open the query port without a token

## Found by

A model acting as an independent tester.

## Symptom

Any pod of the Kubernetes cluster could read, clone and load the node. The Secret is also mounted with mode 0440, where the manual says 0600.

## Cause

The store listens on every interface, the NetworkPolicy admits every source to that port, and nothing set `token_file`.

## Fix

The store has `--token-file`, and the documented set-up writes the token into the Secret, so a store without one does not start. The mode stays: Kubernetes mounts the files as root, and only the group lets the unprivileged process read them. The manual says so.

## Test

`TestKubernetesContainersHaveValidArgumentsProbesAndRequests` fails without the fix. The manifests were not applied to a cluster.

## Cost

Clients of such a deployment need the token.
