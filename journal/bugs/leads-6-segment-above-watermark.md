# `/v1/clone/segments` served ledgers above the watermark

## Found by

A model acting as an independent tester.

## Symptom

With the watermark at 127, a request for ledgers 1 to 255 got an unstitched segment, which `backup` then stored.

## Cause

Only the first ledger of the request was compared with the watermark.

## Fix

The last ledger of the request must be synced, or the reply is 409. A store selects only among stitched segments, and answers 503 while the selected one is not reported yet.

## Test

`TestClone/from_a_store_with_only_segments`.

## Cost

Not measured.
