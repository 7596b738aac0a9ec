# The only endpoint was not followed while `getNetwork` failed

## Found by

A model acting as an independent tester.

## Symptom

With an internal error for that method alone, the watermark and the target stayed 0.

## Cause

The check of the passphrase was skipped only after a refusal of the method.

## Fix

After any other failure the client asks for the latest ledger. If that answers and `getNetwork` then fails again, the method counts as not offered.
Skipping the check after every failure would accept an endpoint of another network at the end of an outage.

## Test

`TestPassphraseOfASingleEndpointIsCheckedIfItIsOffered`, whose case of a lasting 502 for that method alone is now accepted. `TestOutageDoesNotSkipThePassphraseCheck` covers a 502 for all methods.

## Cost

Such an endpoint is checked only by its hashes, like one that lacks the method. It is asked again each minute.
