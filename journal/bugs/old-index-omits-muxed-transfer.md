# During an upgrade's rebuild, histories omitted transactions

## Found by

A model acting as an independent tester, twice.

## Symptom

Until the index was rebuilt, replies with status 200 lacked a transaction that they listed afterwards:

- after an upgrade from ad0d03ff, a token transfer to an account's muxed address;
- after one from c11488c6, a call with an absent entry in its read-write footprint, for the entry's contract or account.

## Cause

Key rules 3 and 4 added those entries under existing keys, and older files still answered for the keys.
The second case was known when rules 4 were written, and was wrongly judged harmless because c11488c6 had not listed such calls either.

## Fix

`NewAccountTopicKey` needs rules 3. A contract's key, and the keys of an account's transactions and operations in Horizon, need rules 4.
Horizon checks that an account is known by its payments first, so its pages and streams of payments still answer.

## Test

`TestKeysThatLaterRulesAddNeedThoseRules`, and the tester's two scripts. These are not in the repository, since their chains have 7 MB.

## Cost

Those histories are 503 until their ledgers are indexed again; from ad0d03ff, so are whole statements. Balances, lists, payments, searches by memo and lookups by hash are answered after an upgrade from c11488c6.
