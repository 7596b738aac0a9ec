# Forged meta removed a deposit from Horizon's payments

## Found by

A model acting as an independent tester, with `sources/forged_meta_hides_horizon_payment.py`.

## Symptom

A lake moved the sequence number update of a fee bump's inner source into its payment. The recipient's payments and operations then skipped that successful payment.

## Cause

To avoid hashing envelopes, the index matched them to results by the accounts that change before the operations. Nothing proved those changes.

## Fix

The index matches envelopes to results by hash. See [the design](../unproven-values.md). Its rebuild cures meta that is already stitched.

## Test

`TestAcceptedForgeriesChangeNoReply`, `TestIndexNamesEveryLedgerThatAReaderSelectsOnGeneratedChains`, and the script.

## Cost

Building the index takes 0.6 to 1.1 µs more a transaction, or 15 to 23% (measured).
