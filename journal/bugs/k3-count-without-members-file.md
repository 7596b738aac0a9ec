# Open: Without `store_names`, a new store can lower the watermark once the catalog and the members file are both lost

## Found by

A model acting as an independent tester.

## Symptom

Without `store_names`, a new store can lower the watermark once the catalog and the members file are both lost.

## Cause

A first start and this case give the leader equal inputs: one configuration, an empty catalog and empty stores.

## Fix

Open. Names, and a members file where there are none, fix the other cases. Any rule reports in both of these states or in neither, so this one has no fix while a count alone is accepted.

The argument was checked against these designs:

| Design | Why it fails |
|---|---|
| `init` writes a first-start token that the first leader consumes, or the leader adds the names to the configuration | The machine that is lost takes the change with it. Its replacement gets the files as `init` wrote them |
| A node ID in the configuration, or derived from the secret | An empty store of the existing node and one of a new node are both without a record |
| Workers or refused stores remember the members | Refused stores do. No such process runs in this case |
| A timeout before the first report | The members may be absent for longer |
| A required command at the first start, or required `store_names` | It works, and ends every unattended first start with a count, the default `stores = 1` included. `store_names` gives the same protection to whoever chooses it, and `sync`, the deployment files and the manual do |

## Test

`consensus/count_without_members_file.py` runs as an expected failure.

## Cost

None.
