# Open: `sync` exits 1 for flags that its coordinator refuses

## Found by

A model acting as an independent tester.

## Symptom

With a `--content-digest` above the trusted hashes, `sync` names the cause and exits 1, not 2. Its service unit restarts after that code.

## Cause

The monitor drops the exit code of the child.

## Fix

Tried and undone: passing on the child's code 2. The coordinator also exits 2 for an archive without a passphrase, a checkpoint interval of 8 and a contradicted digest. For those, released tests expect 1, and the manual promises it for the last. A fix needs the coordinator to tell its flags from its sources' faults.

## Test

`refused_flags_exit_1.py`, as an expected failure.

## Cost

None.
