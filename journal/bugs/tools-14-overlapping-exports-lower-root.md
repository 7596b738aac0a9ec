# Overlapping exports to S3 lower the archive's root state

## Found by

A model acting as an independent tester.

## Symptom

Both exited 0, and `currentLedger` went from 1087 back to 1023.

## Cause

The root state was written unconditionally.

## Fix

It is replaced only if it is still the one that the run read at its start. The run that finds it changed exits 1.
On a server without conditional writes only the comparison before the write remains, since an archive's readers know only that one file.

## Test

`TestExportKeepsTheRootStateOfAnOverlappingExport`.

## Cost

None known.
