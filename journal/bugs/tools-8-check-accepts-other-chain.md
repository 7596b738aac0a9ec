# `check` passed sources of another chain

## Found by

A model acting as an independent tester.

## Symptom

Without `--network-passphrase`, `check` exited 0 for a backup, a lake, a second mirror or a second endpoint of another network.

## Cause

The passphrase came only from the flag or from one endpoint, and hashes were compared with the pool, in which one good mirror suffices.

## Fix

The passphrase of the first network, clone source or mirror is compared with every other source. A reset test network keeps its passphrase, so each
mirror and each endpoint is also compared by hash with the trusted hashes and the endpoints. The checks before a `sync` are unchanged.

## Test

`TestRunAllNamesEachSourceOfAnotherChain`.

## Cost

A few more requests for each source; not measured. `check` now also exits 1 for a second endpoint that does not answer.
