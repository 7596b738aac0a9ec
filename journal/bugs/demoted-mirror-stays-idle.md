# A mirror that an outage had demoted stayed idle beside a slow one

## Found by

`TestSlowMirrorLosesAFileToOneThatHasRecovered`, which failed 3 of 20 runs while its process was paused for 0.35 s about every 2 s.

## Symptom

The slow mirror sent all 8 MiB in 35 s. The fast one had refused three requests, and got no other after it recovered.

## Cause

Three failures demote a mirror, and it then gets only about 1% of the pieces. The [failover](mirrors-6-slow-mirror-keeps-bucket.md) did not probe it, because it assumed that such a mirror competes for each piece.

## Fix

The failover also probes a demoted mirror. If that is much faster, its demotion ends and it takes the next pieces.

A tester then showed that the probe of a trickling mirror, which lasted minutes, kept the later candidates from being probed. A probe now ends when its result could no longer be fast enough.

Two other fixes were rejected by reading. A restart from that mirror discards the fetched pieces, and the following ones would still avoid it. Ignoring the demotion for all pieces changes the selection where no transfer is slow.

## Test

`TestMirrorThatWasDemotedByAnOutageRelievesASlowOne`. Without the fix 14 of 16 cases failed; a random probe can reach the mirror. With it, the paused package passed 36 of 36 runs.
`TestTricklingProbeDoesNotPreventAFailover` failed 8 of 8 runs without the probe's deadline; its script is `mirrors/trickling_probe_blocks_failover.py`.

## Cost

While a bucket arrives slowly, a demoted mirror that was much faster gets a request for 1 MiB, at intervals that grow to 5 s. One that was demoted for wrong buckets can spoil a bucket in pieces sooner than a random probe would, or [take it over](failover-to-bad-copy.md).
