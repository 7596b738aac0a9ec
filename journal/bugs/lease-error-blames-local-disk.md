# Every retried lease failure blamed the worker's disk

## Found by

A model acting as an independent tester (S29).

## Symptom

Behind one URL, two endpoints differed in a value that no hash covers. A store refused the second follower's upload with 409, and status named that worker's `local_disk`.

## Cause

A lease's result had only the outcome `local_error`, which means that the lease is retried. The leader and the worker each turned that into the party `local_disk`.
An endpoint of another chain, contradictory trusted hashes and an unavailable deep bucket were blamed on the disk in the same way.

## Fix

`worker.findParty` takes the party from the error's type, and the result carries it. Only an error of a file operation or of a local file's content names the disk, and an unknown error names `cluster`.
A conflict names `replay`, as the leader's own report of it does: the worker cannot tell which of the two contents is wrong, or whether either is.

## Test

`TestWrappedErrorKeepsItsParty`, the last case of `TestUploadWaitsForAStore`, and `sources/differing_endpoints_blame_local_disk.py`.

## Cost

One field in a lease's result.
