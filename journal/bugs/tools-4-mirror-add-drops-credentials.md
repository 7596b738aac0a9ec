# Changing a mirror's caps removed its credentials

## Found by

A model acting as an independent tester.

## Symptom

`mirror add 'NAME#max_concurrency=8'` printed success, and every request then got 401. A restart with the right `--mirror` did not help.

## Cause

The argument replaced the stored URL, a known name was not probed, and the command's entry overrode the flags for ever.

## Fix

An argument that is only the name keeps the stored URL. Any other URL is probed. Always probing, as suggested, would refuse the name of every private mirror.
A start of `sync` drops the commands' entries for the mirrors in its flags, and a cluster's status names an edited entry that a command overrides.
Caps or credentials for a meta source, which were ignored, are refused.

## Test

`TestChangingCapsByNameKeepsTheCredentials`, `TestFlagsReplaceAChangedMirrorAtTheNextStart`, `TestCapsOfAMetaSourceAreNotSilentlyIgnored`.

## Cost

Under `sync`, a cap from `mirror add` for a mirror of the flags lasts until the restart. To drop credentials, remove the mirror and add it again.
