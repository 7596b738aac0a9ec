# Open: status calls a new store with an unwritable disk "not connected"

## Found by

`sim campaign --kinds restore --seeds 25`, in a scenario that a model wrote. It showed once, when the writes began to fail before the store had received its settings.

## Symptom

The node synced on the other stores. The store reconnected twice a second. Status had blamed its disk once, but the last status said only that it is not connected and should be restarted.

## Cause

From reading, since the store could not write its log: `acceptIdentity` returns the error of writing the identity, which ends the session. The leader lists a store's errors only while it has a session.

## Fix

Not attempted. The session could stay open and repeat the write, as it does for the record, or the leader could keep the errors of a store's last session.

## Test

None in CI.

## Cost

Not measured.
