# Finding every deposit

## The problem

A model acting as an independent tester found four deposits that the guide's loop or the search missed. Each method had been tested against the statement, so all shared its omissions.

`TestEveryMethodFindsEveryDeposit` now derives deposits from the ledgers with the SDK alone. It compares them with the guide's commands, the searches by memo and by `M...` address, the statement of each asset, and Horizon's payments.
One chain is scripted, with 18 classes of deposit and recipient, and one is generated, of protocols 19 to 30.

## Redemptions in the guide's loop

An issuer has no balance of its own asset, so its statement omits that asset. From protocol 23, a contract's payment to the issuer is a `burn`, which names the issuer only inside the text `CODE:ISSUER`.

| Option | Verdict |
|---|---|
| One loop for each issued asset | The user must know of the trap, and of each new asset |
| An issuer's rows in every statement | Programs that add up a statement would get rows without a balance |
| A parameter that returns only deposits | The guide would need no list of types. But it is a second kind of statement, without the check against the closing balances |
| An index key for the issuer of each event's asset | The most selective. An upgraded node could not answer for old ledgers until its index is rebuilt |
| **`redemptions=true`, over the account's ledgers and those with any `burn` topic** | Chosen. It needs no new key. It reads whole ledgers, since the selection of transactions matches only binary keys |

Measured on a loaded machine, over all 2,047 ledgers of a generated chain with 20 transactions a ledger, 35% of them calls. The three runs alternated, and the first was cold:

| Statement | Without `redemptions` | With it |
|---|---|---|
| 2,083 rows | 361, 84 and 72 ms | 451, 72 and 77 ms |
| 21 rows | 12, 9 and 4 ms | 16, 6 and 8 ms |

The cost on the public network was not measured. It grows with the size of the ledgers, and with the share of them that has a burn.

Mints are left out on purpose: they are no deposits, and with their topic the search would read every ledger in which any token is minted.

## The muxed ID of a redemption by a contract call

The ID is only in the arguments of `transfer`. Those of a nested call are not recorded, except in an authorization entry.

| Option | Verdict |
|---|---|
| Any muxed ID of the issuer that the envelope names | A caller could add its ID to a call in which another contract burns its own balance, and be credited |
| A matching `transfer` in an authorization entry | Nothing checks an entry that no call uses, so the same holds |
| **The operation's own call, if it is `transfer` on the asset's contract** | Chosen. That contract cannot be entered again, so the burn is that call's |

After a nested call the row has no ID, and the guide credits it without a customer. A search for any ID that the envelope names reports the call, so that a person can decide.

## Horizon's payments

They keep Horizon's rule, which omits claims, tokens, contracts as recipients, and the issuer of a burn. The guide says so where it offers the stream, and the test checks that nothing else is omitted.

## Claims

A claim's memo is the claimant's own, so the guide credits it without a customer. The search for the sender's memo reports the balance as `claimed_balance`.
