# The watermark fell after a cold start

## Found by

A model acting as an independent tester.

## Symptom

Status gave 2047 after 2219 when the network setting was lost, 2049 after 2073 with a lagging endpoint, and 0 when a new store connected first. Returning drained stores and a restored catalog lowered it too.

## Cause

Recovery accepted substitutes for a store's record: the tip, a saved count of drained stores, and any empty store.

## Fix

The first two are deleted. An unrecovered leader saves, stitches, leases and deletes nothing. `store_names` restricts who counts.

With only a count, a first start and a lost catalog with new stores give the leader identical inputs, so any rule reports in both or in neither. A random ID is lost with the catalog, and a bootstrap flag would break every documented first start. The leader therefore adds an input: it keeps the members' names beside the configuration file. The case stays open where that file is unwritable or lost too.

## Test

`TestNoEndpointEndsAColdStart`, `TestNewStoreDoesNotCountInPlaceOfAMember` (whose case with only a count is an expected failure), and the recovery model, which with names lets any store connect at any time and restores any catalog. `drained_stores_return.py` is adapted: its drains consent to the loss of last copies, and it passes if the drained stores report nothing. `catalog_between_drain_and_replacement.py`, `reform_beside_running.py` and `reform_then_return.py` drain the store that their cold start now waits for.

The shortcuts were put back one at a time. A majority with an endpoint fails `TestNoEndpointEndsAColdStart`, and a saved count of drained stores fails `TestEmptyMajorityWaitsForTheIntactStoreOrItsDrain`. A majority at the trusted hash passed both, so `TestOutdatedStoresAtTheTargetDoNotEndAColdStart` was added, which fails with it.

## Cost

A cold start with a dead store neither reports nor syncs until a drain, which must be repeated at each cold start until the configuration is updated.

## Second reading

A second model compared two scripts with the tester's originals, and found both weaker.

- `drained_stores_return.py` passed as soon as the drained stores had no status for 20 s, and skipped the second loss of the catalog. It now runs to its end, compares the watermark after both losses,
  and requires a status from the members. Only the first drain may exit 4, and `--discard-last-copies` is passed only if the refusal names it.
- `catalog_between_drain_and_replacement.py` repeated the drain in its control too, which would hide a needless wait. It now does so only with the trigger, where the cold start rightly waits.
