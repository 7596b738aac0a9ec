# A statement's cursor from an earlier release repeated one row and skipped another

## Found by

A model acting as an independent tester.

## Symptom

A client that had a cursor of commit 3652da2 continued after the upgrade. The reply was 200, with one debit twice and without its credit, at 25 of 201 page boundaries at protocol 9.

## Cause

The cursor counts the rows of a ledger, and the fixes of statements changed those rows and their order.

## Fix

The cursor ends with a version, so that of an earlier release is 400. As a prefix, it broke the status page, which reads the first field; a browser test showed that. The other cursors name a transaction, an event or a key.

## Test

`TestAuditQueriesRefuseBadInput` fails without the fix. `queries/statement_cursor_across_upgrade.py` needs a build of 3652da2.

## Cost

A paged statement that spans the upgrade must start again.
