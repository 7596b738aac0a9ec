# A lake falsified balances and events before protocol 8

## Found by

The model that wrote the checks within a ledger, as a known issue, with `sources/forged_balances_before_protocol_8.py`. The random forger later showed that events were affected too.

## Symptom

With `--engine meta`, a statement had two `adjustment` rows that cancel, and `getEvents` differed from that of a node with the true lake.

## Cause

Operations could then create and destroy lumens, so the prover checked none of their changes.

## Fix

The engine also executes those ledgers, and stores the meta of the execution. See [the design](../early-protocols-from-meta.md).

## Test

`TestAcceptedForgeriesChangeNoReply/protocol-4`, `TestFailedExecutionBeforeProtocol8KeepsTheMetaOfTheSource`, and the script.

## Cost

Those ledgers are closed twice, from a whole snapshot. The design has the figures. Meta that is already stitched stays.
