# A padded bucket was read on after `mirror add` or `mirror remove`

## Found by

A model acting as an independent tester.

## Symptom

25 s after a good mirror was added and the padding one removed, the worker still read the padded copy, and status had no error.

## Cause

Only the mirrors of the moment at which the copy passed 32 MiB were asked for their size, and nothing ended the transfer of a removed mirror.

## Fix

After each further MiB, the guard asks the mirrors that it has not asked yet, and abandons the copy if its mirror is removed.

A mirror whose file was invalid was at first not asked again, since a truncated file would have restarted the good copy. A [race](../transfer-races.md) restarts nothing, so it is asked now.

## Test

`TestPaddedBucketIsAbandonedAfterAChangeOfMirrors` and `mirrors/padded_bucket_ignores_added_mirror.py`. `mirrors/padded_bucket_ignores_repaired_mirror.py` has the repair.

## Cost

The download of a good bucket above 32 MiB from a removed mirror starts again at another one, unless it is fetched in pieces.
