# Overlapping backups on an S3 server without conditional writes

## Found by

A model that read the journal. A model acting as an independent tester reproduced it.

## Symptom

Both runs exited 0. A delayed write moved `backup.json` from ledger 2047 back to 1100. It could shorten a digest file in the same way.

## Cause

On such a server `Replace` is a comparison followed by an unconditional write.

## Fix

In S3 the manifest and each digest file also get a copy under `versions/`, whose key sorts by its extent. Readers use the highest, which no other run's
write can lower. A run lists the copies after it has written its own, and stops at one that is not a prefix of its node. That separates two chains
that start at an empty prefix together.

Rejected: refusing such servers breaks their users. A lease needs a clock, blocks the run after a killed one, and does not stop a request in flight.
A late writer that corrects `backup.json` itself fails if it is killed first.

## Test

`TestOverlappingRunsKeepEverySuccessfulBackup`, whose store has no conditional writes.

## Cost

A new directory in S3 backups, which earlier builds ignore. Each write of the manifest adds a write, listings and a deletion, and each read a listing. Time not measured.
A reader without the permission to list sees only `backup.json`.
