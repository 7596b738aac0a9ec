# A worker panicked on false meta beside a missing state file

## Found by

A model acting as an independent tester, with `sources/missing_state_file_panics_worker.py`.

## Symptom

A ledger had false meta in one source, and its chunk needed a state file that no mirror had. The worker exited with a nil pointer dereference.

## Cause

The engine proves a second copy inside the callback of `datalake.Source.fetch`. That proof can fetch archive files, and then fails with the
mirrors' `*mirror.NoGoodCopyError`. `fetch` recognized its own failures by that type, and looked the mirrors' URLs up among its meta sources.
The upgrade to protocol 24 fetches headers, a state file and buckets in the same callback.

## Fix

`fetch` keeps the callback's error apart, and returns it as it is. Only the pool's own result is attributed to meta sources, whatever the callback does.

## Test

`TestMirrorFailureOfAcceptIsReturnedUnchanged`, and the script.

## Cost

None.
