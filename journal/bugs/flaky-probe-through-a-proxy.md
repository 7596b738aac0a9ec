# A test's proxy cut the reply to a probe

## Found by

A model that repeated the worker's tests.

## Symptom

`TestProbeAsksANetworkWhoseWindowHasGrown` ended with `no_good_copy` in 11 of 757 runs on busy cores. The two logs that were read had `ReverseProxy read error during body copy`.

## Cause

Inferred from that line: an HTTP/1 server closes a request's body once the reply starts, and the proxy's transport, which still read it, then closed its connection.

## Fix

The test's proxy reads the whole request before it forwards it. The assertions are unchanged.

## Test

After the change, 2 of 1,114 runs failed. A late refusal of the first lease's read can set `oldestNetworkLedger` after the probe has reset it, so a probe now ignores that value. With that, 1,490 of 1,490 runs passed, which fits this cause but does not prove it.
