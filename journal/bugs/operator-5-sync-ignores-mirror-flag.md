# `sync` ignored `--mirror` after `mirror remove`

## Found by

A model acting as an independent tester.

## Symptom

A later run with only that mirror had none, and halted.

## Cause

The flags replaced the list of mirrors, but not the list of removed ones.

## Fix

A coordinator that takes its settings from its flags forgets the removals that precede its start. If `sync` restarts a crashed coordinator, the flags apply again too.

## Test

`TestFlagsRestoreARemovedSourceAtTheNextStart`.

## Cost

None known.
