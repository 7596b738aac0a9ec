# A copy of a running `sync` took over the original

## Found by

A model acting as an independent tester.

## Symptom

A snapshot of the directory was started on the same machine with `--replicas 1`. After one crash of its coordinator, the original had no status, and then deleted half of its segment files.

## Cause

The copy had the same secret and `node_id`, and its records had the loopback addresses of the original. Its members joined that raft group, and took each name that became free.

## Fix

Each run of `sync` draws a new secret, `run-secret`, so no process of another run can connect. The file has a new name, because a `secret` in that directory may belong to a cluster configuration.

A copy that has not run yet still has the secret and the addresses of the original, so `store drain --data COPY` drained a store of the original. `endpoints.json` now names its directory, and the commands refuse another one.

| Other option | Verdict |
|---|---|
| Restrict the members to the addresses of this run | A second rule of admission inside the consensus, only for `sync` |
| Derive the key from the secret and the path | Two containers can mount a directory and its copy at the same path |
| Commands require that the directory is locked | Probing the lock can make a starting `sync` fail, and a starting copy is locked before it has a new secret |

## Test

`TestCopyOfARunningSyncIsANodeOfItsOwn` and `operator/copied_directory_takes_over_original.py`.

## Cost

A program that read `secret` from the directory must read `run-secret`, after each start.
