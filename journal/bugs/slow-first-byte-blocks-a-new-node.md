# A new node never starts if its mirrors need over 2 s for a first byte (open)

## Found by

The helper who tried to break the new routes of deep buckets. The release has the bug too.

## Symptom

With one mirror whose `latency_ms` is 2200 or 2500, and `--trusted-hashes`, the state was still `starting` after 158 s: "the network passphrase is not known: ... stalled: 0 bytes in 2s". With 1500 ms, or with `--network-passphrase`, the node syncs.

## Cause

`fetchHeaders` in `discovery/passphrase_proof.go` sets `IsOptional`. The transient timeout of such a fetch is 0, so `observeTransfer` in `hedge.go` gives each attempt a stall timeout of `MaxBackoff`, which is 2 s. Every other optional fetch has the same limit.

## Fix

None yet.

## Test

None yet.

## Cost

None.
