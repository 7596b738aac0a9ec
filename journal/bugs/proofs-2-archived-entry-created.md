# An archived entry was served as deleted

## Found by

A model acting as an independent tester.

## Symptom

A lake added the creation and the removal of an archived entry to a ledger. It was `proven_meta`, and the restorable balance was served as absent.

## Cause

The two changes cancel, so no bucket changes. A creation was checked only against the live list.

## Fix

The creation of a persistent entry is refused while the hot archive has it, unless the ledger has restored it.

## Test

`TestArchivedEntryIsCreatedOnlyAfterItsRestoration` fails without the check. `archived_entry_served_as_deleted.py` and its control pass.

## Cost

One lookup in the hot archive for each created persistent entry; not measured.
