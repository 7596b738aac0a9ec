# `mirror add` could not remove a revoked key

## Found by

A model acting as an independent tester.

## Symptom

The only mirror became public and refused its old key. `mirror add URL` exited 0, but the key was still sent and the node stayed halted.

## Cause

Every URL without credentials was taken for the name of the stored mirror.

## Fix

Only a name with caps keeps the stored URL, and the command says so. Any other URL is probed and replaces it, so the probe refuses the bare name of a private mirror.

## Test

`TestAddingAURLWithoutCapsRemovesTheCredentials`.

## Cost

Removing all caps of a private mirror takes its full URL.
