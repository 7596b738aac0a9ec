# Blocked reads of one segment took the memory of all reads for peers

## Found by

A model, by reading.

## Symptom

After a client had retried a file whose disk reads blocked, other stores could not read the files of a healthy segment from that store. Shown in a Go test only.

## Cause

Each retry was admitted, and kept its grant while it blocked.

## Fix

The reads of one segment take at most half of the budget, and three quarters since [a later fix](disks3-2-downloads-delay-ledger-reads.md). A blocked read still keeps its grant, since it cannot be interrupted and its buffers exist. So blocked reads of several segments can still fill the budget, and peers then use other holders.

## Test

`TestBlockedReadsOfOneSegmentLeaveMemoryForThePeersOtherReads` fails without the fix.

## Cost

Half as many concurrent reads of one segment. Not measured.
