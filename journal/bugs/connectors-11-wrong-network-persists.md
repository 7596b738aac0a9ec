# An endpoint of another network stayed in the catalog after its correction

## Found by

A model acting as an independent tester.

## Symptom

After 4 s with a wrong URL, `target` stayed at the other network's checkpoint across restarts, with no error.

## Cause

That of [the same find in the operator's tools](operator-1-other-network-setting.md).

## Fix

The same fix.

## Test

`TestPassphraseOfASingleEndpointIsCheckedIfItIsOffered`, `TestWrongNetworkSettingCanBeCorrected`.

## Cost

One `getNetwork` request from each process that uses a single endpoint.
