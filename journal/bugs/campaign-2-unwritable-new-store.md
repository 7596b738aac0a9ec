# Status called a new store with an unwritable disk "not connected"

## Found by

`sim campaign --kinds restore --seeds 25`, in a scenario that a model wrote. It showed once, when the writes began to fail before the store had received its settings.

## Symptom

The node synced on the other stores. The store reconnected twice a second. Status had blamed its disk once, but the last status said only that it is not connected and should be restarted.

## Cause

`acceptIdentity` returned the error of writing the identity, which ended the session. The leader lists a store's errors only while it has a session.

## Fix

A new store keeps the session, reports `HasInitializationFailure`, discards the leader's commands and repeats the write. After a success it reconnects once. The leader does not wait for its inventory.
A store with segments still ends its session, since the leader would count them as copies.
Wrong guess: that a new store has no record. In the seed, the record arrives before the settings.

The seed then showed that `verify` through such a store reported no copy of any ledger. The store now answers these checks with 503, like its other queries.
The seed's final `verify` requires every store, which was [a defect of the harness](campaign-3-verify-needs-uninitialized-store.md).

## Test

`TestNewStoreRetriesItsIdentityWithinOneSession`, `TestLeaderDoesNotAwaitTheInventoryOfAnUninitializedStore`, `TestStoreThatHasNotJoinedRefusesChecks`, `identity/new_store_cannot_write_identity.py`.

## Cost

One field in the store's report. Not measured.
