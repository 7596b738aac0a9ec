# The deposit guide missed account creations, redemptions, claims and tokens

## Found by

A model acting as an independent tester found the creations and the redemptions, and read that claims were missing. The tokens were found while fixing those.

## Symptom

The guide's loop advanced its last ledger past a deposit that created the account, or that paid an asset to its issuer, and credited nothing.

## Cause

Its filter listed six types. It requested a statement without `asset`, which has no rows of the account's own assets. Its test derived the expected deposits from the same statement and the same types.

## Fix

The filter has every type by which another address pays the account. The statement's parameter `redemptions` adds the payments of assets that the account issues. [Finding every deposit](../finding-every-deposit.md) has the options.

## Test

`TestEveryMethodFindsEveryDeposit`, `clients/guide_misses_deposit_that_creates_account.py` and `clients/guide_misses_deposit_to_issuer.py`.

## Cost

With `redemptions=true`, a statement reads whole ledgers, and also those in which any contract has emitted a `burn`.
