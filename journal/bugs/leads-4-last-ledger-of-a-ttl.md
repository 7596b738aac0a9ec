# A live entry was archived or absent in the last ledger of its TTL

## Found by

A model acting as an independent tester.

## Symptom

With `liveUntilLedgerSeq` equal to the watermark, `getLedgerEntries` gave 0 for a persistent entry and omitted a temporary one. `/v1/contracts/` said `live`.

## Cause

The route asked whether the next ledger could use the entry. stellar-core's query compares with the present ledger.

## Fix

The comparison includes the last ledger. The only other one in the queries, that of `/v1/contracts/`, did already.

## Test

`TestContractBalanceThroughExpiryEvictionAndRestoration` asks both routes on each side of the boundary.

## Cost

None known; not measured.
