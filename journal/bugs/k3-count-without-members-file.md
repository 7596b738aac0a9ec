# Open: Without `store_names`, a new store can lower the watermark once the catalog and the members file are both lost

## Found by

A model acting as an independent tester.

## Symptom

Without `store_names`, a new store can lower the watermark once the catalog and the members file are both lost.

## Cause

A first start and this case give the leader equal inputs: one configuration, an empty catalog and empty stores.

## Fix

Open. Names, and a members file where there are none, fix the other cases. Any rule reports in both of these states or in neither, so this one has no fix while a count alone is accepted.

## Test

`record/k3_count_without_members_file.py` runs as an expected failure.

## Cost

None.
