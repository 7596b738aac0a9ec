# Any contract could make another's balances unavailable

## Found by

A model that reviewed the design.

## Symptom

Once 1,001 contracts had stored a map under a contract's balance key, `/v1/accounts/C…` was 413.

## Cause

The limit of 1,000 balances applied before the entries that no asset's contract wrote were dropped.

## Fix

Only assets' entries count.

## Test

`TestEntriesOfOtherContractsDoNotCountAsBalances`.

## Cost

Each such entry is still read, so very many make the request time out. Its pages still advance, and a request for one asset is not affected.
