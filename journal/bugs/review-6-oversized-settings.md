# Configured URLs could overflow the stores' records

## Found by

A model, by reading.

## Symptom

A configuration with 40 signed URLs of 2 KB was accepted, although a record holds 64 KiB. With 20 of them, `mirror remove` was refused. Shown in Go tests only.

## Cause

Only commands checked the size of the settings, and they did so even for a removal.

## Fix

One check applies to the configuration and to commands. It refuses only a change that lengthens the sources, so larger settings of an earlier release still open.

## Test

`TestConfigurationThatOverflowsTheRecordIsRefused`, `TestMirrorIsRemovedFromOversizedSettings`.

## Cost

A new node with between 32 and 64 KiB of URLs is refused too.
