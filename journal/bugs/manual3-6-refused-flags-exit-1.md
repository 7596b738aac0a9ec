# `sync` exited 1 for flags that its coordinator refused

## Found by

A model acting as an independent tester.

## Symptom

With a `--content-digest` above the trusted hashes, `sync` named the cause and exited 1, not 2. Its service unit restarts after that code.

## Cause

The monitor dropped the exit code of the child, which is also 2 for faults of a source or a directory.

## Fix

Tried and undone: passing on the child's code 2. The coordinator also exits 2 for an archive without a passphrase, a checkpoint interval of 8 and a contradicted digest. For those, released tests expect 1, and the manual promises it for the last.

The coordinator now returns a `FlagError` for the three refusals that no source can end: a digest above every trusted hash, trusted hashes below the first checkpoint with `--engine none`, and settings beyond 32 KiB. Under `sync` it exits 64 for these, and `sync` exits 2. Every other refusal, and a coordinator that runs by itself, keeps its code.

## Test

`TestSyncExitsWithTheUsageCodeForFlagsThatItsCoordinatorRefuses` and `commands/refused_flags_exit_1.py`. `TestTrustedHashBelowTheFirstCheckpointIsRefusedWithoutAnEngine` and `TestClone/with_a_digest_above_the_target` asserted the wrong code, and now expect 2. Neither is in 3652da2.

## Cost

One internal exit code, which appears in the message of `sync`.
