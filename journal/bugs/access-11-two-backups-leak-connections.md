# Two backups at once exhaust a store's descriptors

## Found by

A model acting as an independent tester.

## Symptom

Backups to two prefixes of one `backup_location` used all 1,024 descriptors, and the watermark stopped.

## Cause

The store kept the S3 client of the latest prefix only, and left each replaced client's connections open.

## Fix

All prefixes of a configured location share its client.

## Test

`TestPrefixesOfALocationShareOneClient`.

## Cost

None known.
