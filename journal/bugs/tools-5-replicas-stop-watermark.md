# Raising `replicas` beside a stopped store stopped the watermark

## Found by

A model acting as an independent tester.

## Symptom

`settings set replicas=3` exited 0 with one of three stores down, and the watermark stopped.

## Cause

The limit was the number of members.

## Fix

An increase is refused beyond the writable stores of [record 5](record-5-drain-beside-full-store.md). A decrease is always accepted, since it is the remedy.

## Test

`TestChangesThatWouldStopTheWatermarkAreRefused`.

## Cost

`replicas` cannot be raised in advance for a store that is down.
