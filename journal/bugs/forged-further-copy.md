# A forged further copy of stitched ledgers was served

## Found by

A model that checked the security documents found it by reading, and it was documented as a limit. A model acting as an independent tester then showed it on the real programs.

## Symptom

A client with only `worker-secret` uploaded a stitched segment with one changed close time and recomputed page checksums. The store served it, and the leader then deleted a true copy as the surplus one.

## Cause

A store verified an upload's checksums, and believed its receipt and its index run. The leader compared only that receipt with the stitched one.

## Fix

A store recomputes every hash of an upload that contains a settled ledger, and builds its index run itself (`store/uploads.go`, `Store.PutUntrusted`). It checks the hash of such an object too, since a later copy between stores would adopt it.

| Which uploads are proven | Verdict |
|---|---|
| All | A check is about a third of a replay, on machines that have far fewer cores than the workers |
| Those at or below the store's own record | A store that was paused or cut off has a record of any age |
| Only ranges that the leader has named for repair are accepted | Followers and duplicate leases upload stitched ledgers all the time, and uploads must continue without a leader |
| **Those at or below what the voters say after the request has begun, and all if they do not answer in 1.25 s** | Chosen. The read runs while the body arrives, and concurrent uploads share it |

A self-consistent segment with other content is still accepted, and never marked. An honest follower uploads such a one when its endpoint has other meta, and the leader needs the receipt to reject it and to guide a repair.

That left the marks. A segment's ID is the XOR of 64 bits of each checkpoint's digest, so a forger of four checkpoints can choose it. Two places trusted an ID: a peer's mark, which now compares the whole receipt, and the
log of marks, which can still list a segment that has moved away. The store now rewrites that log before it publishes an upload that contradicts its digests.

Not covered: the provenance of a copy, and the pending merges of levels 2 and 3 before protocol 12, which no hash within the segment proves. Forged new ledgers are another bug, `limits/k47_forged_new_history_is_stitched.py`.

## Test

`TestUploadOfSettledLedgersMustHaveItsStatedHashes`, `TestUploadOfASettledObjectMustHaveItsHash`, `TestUploadOfSettledLedgersIsIndexedByTheStore`, `TestMarkOfASegmentDoesNotProveAnotherWithItsID`, and `limits/k46_forged_further_copy_is_served.py`.

Four tests of the store planted a wrong object below the watermark, which is now refused. They upload it before the watermark passes, and assert what they did before.

## Cost

One shared read of the record for each upload. A repair by replay, and the full segment at the tip, cost each receiving store a check. Without a quorum an upload takes at least 1.25 s.
