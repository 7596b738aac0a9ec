# A flapping endpoint was used without the check of its passphrase

## Found by

A model acting as an independent tester.

## Symptom

The only endpoint, of another network, was accepted if every second request failed, or after one 404 of its gateway. This was a lead, shown only in a unit test.

## Cause

`getNetwork` counted as not offered after two failures around one answer of another method, or after any HTTP status below 500.

## Fix

It takes eight failures, in runs of 1, 1, 2 and 4 that are each followed by an answer of another method, and then one more. Only a refusal in JSON-RPC counts at once.

## Test

`TestFlappingEndpointDoesNotSkipThePassphraseCheck`.

## Cost

An endpoint whose gateway blocks `getNetwork` gets 13 requests from each process before its first use. If that method hangs, each failure takes 5 s. Random failures can still form that sequence.
