# `mirror add --no-check NAME` removed the credentials of a private mirror

## Found by

A model acting as an independent tester, by reading.

## Symptom

The probe refuses the bare name of a private mirror and suggests `--no-check`, with which the name replaced the stored URL. `--no-check=false` also skipped the probe.

## Cause

[Removing credentials](stalls-2-mirror-credentials-not-removable.md) relied on the probe to show that the mirror answers without them. The command tested whether the flag was given, not its value.

## Fix

The request states that it was not probed, and the name of a mirror in use then keeps the stored URL.

## Test

`TestAddingANameWithoutAProbeKeepsTheCredentials`.

## Cost

From a machine that cannot reach the mirror, removing its credentials takes `mirror remove` first.
