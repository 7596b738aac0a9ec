# A new leader raised the watermark over absent segments

## Found by

A model acting as an independent tester.

## Symptom

A store returned with an older disk during a repair, and the coordinator restarted. The watermark rose from 1023 to 2047 and the node was `synced`, but ledger 1500 had no copy.

## Cause

The catalog had receipts above the watermark, and availability was computed only up to the watermark and for the ranges that a store reported.

## Fix

The availability of each completed range is computed before the watermark can pass it, wherever its receipt came from.

## Test

`TestNewLeaderDoesNotPassSegmentsThatOnlyTheCatalogHas`.

## Cost

Not measured.
