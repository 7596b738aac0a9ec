# Segments moved to a store that no peer reached

## Found by

A model acting as an independent tester.

## Symptom

An added store advertised a closed port. Half of the segments moved to it, and then gave 503 at the first store, in the state `synced` and without an error.

## Cause

A store fetches its copies and opens its session itself, so nothing tested its internal port.

## Fix

A store probes each connected peer until it answers, and again after a failed call. It reports the peers that have answered, and a problem for one that keeps failing. No segment moves to a store that no other has reached, and no surplus or drained copy is given up for one of its copies. A list of failures instead would have arrived after the first moves.

## Test

`TestStoreReportsThePeersThatItCannotReach`, `TestInaccessibleStoreTakesOverNoCopy`, `TestUnreachableOrFailingStoreGivesUpTheSurplusCopies`, and `storage/segments_move_to_unreachable_store.py`.

## Cost

One call for each pair of stores, and up to four a second to a connected store that fails.
