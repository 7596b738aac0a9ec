# Copies above an unrepaired segment were never marked

## Found by

A model acting as an independent tester.

## Symptom

The catalog and one segment were lost, and two stores were then replaced in turn. Status listed only that segment as unavailable, but later ledgers that only the new stores held answered 503. The marks of stitched segments had introduced this.

## Cause

The leader marked a copy only when it had stitched the segment itself, and it stitches nothing above a gap.

## Fix

A copy inherits the mark of a holder with an equal receipt.

## Test

`TestEqualCopiesInheritAMark`.

## Cost

Not measured.
