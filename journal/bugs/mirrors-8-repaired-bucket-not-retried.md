# A repaired bucket was requested again only after the transient timeout

## Found by

A model acting as an independent tester.

## Symptom

With `--engine none`, one mirror down and a bucket restored on the other, the halt lasted up to `transient_timeout` longer.

## Cause

A fetch that waits for a failing mirror asks the others again every 5 s, but buckets were exempt because of their size.

## Fix

Buckets are asked for again too. The pause grows by four times the duration of the failed transfer, which bounds the traffic of a large wrong copy and adds almost nothing after a 404.

## Test

`TestRepairedBucketIsRequestedAgainBesideAFailingMirror`.

## Cost

A wrong bucket can take a fifth of one connection while another mirror is down.
