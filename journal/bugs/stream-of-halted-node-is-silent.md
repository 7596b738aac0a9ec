# A halted node's streams stayed silent

## Found by

A model acting as an independent tester.

## Symptom

A stream at the watermark was accepted again and again, so its client never tried another node.

## Cause

A stream checked only the quorum.

## Fix

A stream that has all records ends when the node halts, and is then refused with 503. On a node that is only behind, it still follows the watermark.

## Test

`TestHaltedNodeEndsAndRefusesStreamsThatHaveAllRecords`.

## Cost

A store with idle streams calls the leader of a following node every 2 s.
