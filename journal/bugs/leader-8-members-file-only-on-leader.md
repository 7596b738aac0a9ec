# Open: Without `store_names`, the same holds for a coordinator that never led, since it has no members file

## Found by

A model acting as an independent tester.

## Symptom

Without `store_names`, the same holds for a coordinator that never led, since it has no members file.

## Cause

Only a leader writes that file.

## Fix

Open. No fix has been tried.

## Test

`leader/members_file_only_on_leader.py` runs as an expected failure.

## Cost

None.
