# A cold start after a drain never ended

## Found by

The recovery model, run by a model acting as a developer.

## Symptom

With only a count, seeds 610 and 989 of the recovery model waited for one more store, although every store ran and the drain was repeated as the 503 asked.

## Cause

A connected store that no record names was assumed to replace a drained one, so that the two count once. That also cancelled a repeated drain, which states that the store was not replaced.

## Fix

A drain of a store that the record already lists as drained lowers the count by itself. As before, it lapses when a further store connects, and it can now be repeated then. Counting any second drain that way was rejected, since a retried request would make the statement.

Seed 15655 showed a second cause. The repeated drain of a connected store discarded its record. If that was the only one, the leader forgot the node, and waited or formed a new one. Such a record now counts unless it conflicts with another.

## Test

Seeds 610 and 989 passed with the unchanged model. `TestRepeatedDrainCountsBesideANewStore` and `TestRepeatedDrainKeepsTheOnlyRecord` fail without the fixes.

## Cost

None.
