# A token with many holders existed before its deployment

## Found by

A model that reviewed the design.

## Symptom

The holders of a token at an earlier ledger were an empty page with status 200, instead of 404, if one store had over 262,144 of its later holders.

## Cause

A store ends a page after that many members, and `hasMembers` took the cursor of an empty page for a member.

## Fix

It follows the pages until one has a member, and confirms entries against their ledgers.

## Test

`TestEmptyPageOfHoldersDoesNotProveThatATokenExists`, whose backend returns such a page. No chain with that many holders was generated.

## Cost

That 404 scans the token's whole list.
