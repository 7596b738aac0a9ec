# The Parquet tables did not add up to the balances

## Found by

A model acting as an independent tester. The manual named the omission, but no table showed which sums it affected.

## Symptom

On a chain that stellar-core closed, the documented query gave false balances of lumens for nine accounts, and for the root account.

## Cause

`movements` had only what an operation explains. The bugs before protocol 8, the outdated restorations of protocol 23 and genesis change balances without a movement.

## Fix

For each ledger, the export compares each account's movements with the change of its balances in the meta. Where they differ or the meta lacks the previous balance, and for a contract's balance that protocol 23 restores,
it copies the `adjustment` rows of that holder's statement. They are numbered after the other rows of their operation, so no ID changes. Ledger 1 has a row of the type `genesis`.

| Option | Verdict |
|---|---|
| Compute adjustments from the meta alone | No. The previous value of a restored balance is not in it, and it would be a second copy of the statement's rules |
| Ask for every contract's balance without a previous value | The first attempt: 91 requests for six public ledgers, since stored meta has no previous value of any contract data. With the mark `RESTORED` there are none |
| Ask only where the sums are not known to agree | Chosen. The recorded public ledgers need three requests, all at protocol 4 (measured) |

Files of schema version 1 are replaced within a run's range. Replacing all would break the rule that runs with separate ranges may overlap, and reading every footer would make each incremental run read 60,000 of them (projected).
So a run reads three footers outside its range, and warns.

## Test

`TestParquetExportGivesTheBalancesAfterTheBugsOfEarlyProtocols`, `TestParquetExportReplacesAndReportsFilesOfAnEarlierSchema` and `adjustments_test.go`.
An export of c11488c6 that this version extended and then completed equaled a new one byte for byte. No chain has an outdated restoration, so that case has only a unit test.

## Cost

On recorded public ledgers, the writer took 19,600 to 21,900 transactions a second before and 18,800 to 22,800 after, alternated three times on a shared machine (measured).
The export's token needs the scope `query`, as the manual already said. An existing export is written again once.
