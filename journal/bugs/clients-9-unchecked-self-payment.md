# A payment to oneself gave a negative balance, and filters dropped it

## Found by

A model acting as an independent tester.

## Symptom

At protocol 2, an account with 10 USD paid itself 25 USD. The statement showed -15 USD, and with the asset filter it lacked both rows.

## Cause

Such a payment succeeds without being executed, and in lumens it does so at every protocol. Its rows were listed if the asset counted as held, which depended on the range and the filter,
and the asset filter read only ledgers that changed the trust line.

## Fix

The rule now depends only on the chain. A payment of an issued asset to oneself has rows if its meta has the trust line. One of lumens has rows if the balance covers it, since that is a
usual way to record a memo or to move funds between muxed IDs. Listing the credit first was rejected for lumens: the amount is unchecked, so the balance could be any number, or overflow.

## Test

`TestStatementPropertiesOnRandomChains`.

## Cost

Those payments lose their two rows, which cancelled. The fee row stays.
