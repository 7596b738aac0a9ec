# During an upgrade's rebuild, history omitted a token transfer to a muxed address

## Found by

A model acting as an independent tester.

## Symptom

After an upgrade from ad0d03ff, an account's transactions lacked the transfer, with status 200, until the index was rebuilt.

## Cause

Key rules 3 added the account's topic key for a muxed topic, but files of rules 2 still answered for that key.

## Fix

`NewAccountTopicKey` needs rules 3.

## Test

`TestOutdatedRunServesTheKeysOfItsRulesUntilItIsRebuilt`.

## Cost

After an upgrade from ad0d03ff, history and whole statements are 503 until the rebuild ends. Balances, searches by memo and lookups by hash are answered. An upgrade from c11488c6 is not affected.
