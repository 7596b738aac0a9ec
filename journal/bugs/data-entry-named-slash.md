# The data entry named `/` was 404

## Found by

A model acting as an independent tester.

## Symptom

`/horizon/accounts/{id}/data/%2F` was 404, while the account listed the entry.

## Cause

Go's `ServeMux` takes a segment that decodes to `/` for a final slash, which `{key}` does not match.

## Fix

A second pattern matches the rest of the path, and serves that name.

## Test

`TestDataEntriesWithSlashesInTheirNamesAreFound` and `field/data_entry_named_slash_is_not_found.py`.

## Cost

None.
