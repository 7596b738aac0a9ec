# Past state, contract accounts, tokens and supply

**Problem.** An auditor could ask for balances and pools at a date, and nothing else: no signers, offers, data entries or claimable balances, nothing about a `C...` address, and no supply.
On a generated chain the listed holders fell short of the supply for 8 of 14 assets. The [lists of the index](index-keys.md) existed, but no route used them.

## Options

Only the choices were built, unless a row says otherwise.

| Question | Options | Choice |
|---|---|---|
| A supply of millions of entries in requests of 10 s | Sum the issuer's mints and burns; keep a running total in the index; sum the entries, with the partial sums in the cursor | The last. Mints and burns are one read for each ledger, and would make the test of their equality empty. A running total depends on earlier segments, which a worker does not have. `supply` is null until the last page, so a partial sum is never shown |
| A token's balance | Read the storage layout of the SDK's example token; sum its events | Events. SEP-41 specifies them and not the storage. Tests compare both where a token has that layout |
| A token's history of any length | A cache of sums on the store; the sum in the cursor | The cursor. Behind a balancer, the next page goes to another store |
| A batch of a token's holders | A fixed number of holders, dropping the unfinished ones at the deadline; take holders until their ledgers fill a budget | The budget. With the first, one busy holder would make every page before it finish only one holder |
| Tokens in a statement without `asset` | Always; only if selected | Only if selected, with a note that names those that moved. Anyone can name an account in the events of any number of tokens, and each would need its sum in the cursor |
| A token's decimals | Read `METADATA` from the instance; give integers | Integers. That key is a convention of one library, and the scale of an amount must not be a guess |
| Rows of 128 bits | Make every row a big integer; a second, small reconciler for what contracts keep | The second. Those rows have no fees, stages or bugs of early protocols, and accounts' statements keep 64-bit arithmetic. Paging, filters and formats are shared |
| Contracts among the holders | In `holders`; in `other_holders` | Apart, since clients rely on every element of `holders` having a `limit`. Pools and claimable balances need `kinds`, because an airdrop can have millions |
| Which contract is an asset's | The executable of its instance; the hash of the name in its instance | The hash. It needs the name anyway, and no other contract can have that ID |
| A contract's history | Include the events that it emits | No. An asset contract's key also has every classic ledger with that asset, so each would be a false candidate |

## Checks

The expected values come from the SDK's change reader and its token transfer processor, over every ledger from genesis.

| Chain | Compared |
|---|---|
| Generated, protocols 1 to 19, on 1, 3 and 4 stores | Every offer, data entry, claimable balance and holder. The supply of 13 assets, by kind, and its total with mints less burns and clawbacks |
| Generated, protocols 19 to 30 | The same at protocols 22 and 30. Every contract's balances, and the token's sums with its storage. Statements and history of each holder, also with every page cut after one batch |
| Closed by stellar-core, protocols 0 to 19 | The first row, at three ledgers |
| stellar-core's unit tests at protocols 23 and 30 | The first row: 143 supplies. 24 real asset contracts resolve to their assets. None of these chains has a contract's balance |
| Recorded public ledgers, protocols 20 to 30 | They lack the earlier state. For each holder, the movements of assets and of tokens equal the changes of its entries |

One mismatch was in the test: given meta V4 with events of protocol 22, the SDK's processor drops the mints that name an administrator. It needs the form that stellar-core emits.

## Measured

One store on three cores of a machine with a load above 100, with a warm cache. The figures are the store's CPU time in ms for all pages, as the range of three runs.
The small chain is `mainnet-small.json`; the large one is `mainnet.json` cut to 50,000 ledgers and 2M transactions.

| Request | Small: rows | ms | Large: rows | ms |
|---|---|---|---|---|
| An account with its signers | 9 balances | 2 to 7 | 9 | 2 to 3 |
| A market maker's offers | 244 | 34 to 58 | 348 | 69 to 72 |
| A claimant's balances | 153 | 6 to 7 | 1,843 | 97 to 101 |
| One claimable balance | | 0.4 to 2 | | 0.7 to 2 |
| A wallet's balances; its statement | 1; 5 | 1 to 2; 2 to 3 | 1; 6 | 3 to 4; 4 to 5 |
| A page of the exchange contract's history | 50 | 12 to 14 | 50 | 11 to 12 |
| Its whole statement | 2,496 | 200 to 273 | 48,756 | 2,478 to 2,821 |
| A trader's token balance; its statement | 13 events | 4 to 5; 5 to 6 | 106 events | 19 to 22; 23 to 24 |
| A token's holders | 172 | 75 to 132 | 2,944 | 3,642 to 3,741 |
| The contracts that hold an asset | 136 | 47 to 51 | 2,817 | 1,971 to 2,299 |
| A supply | 1,406 entries | 97 to 121 | 21,358 entries | 3,025 to 3,316 |

The worst gap was in everything that reads a contract's entries or events: an entry cost 0.5 ms on the small chain and 1.5 ms on the large one, because each read decoded a whole ledger, or all its contract calls.
The first version and the present one, alternately, three times each, on the large chain:

| Request | First | Present |
|---|---|---|
| A token's holders | 7,898 to 9,235 | 4,314 to 4,683 |
| The contracts that hold an asset | 4,304 to 4,878 | 1,989 to 2,523 |
| A supply | 5,555 to 6,275 | 3,218 to 3,886 |
| Balances of 1,000 contracts | 2,109 to 2,413 | 1,118 to 1,244 |

The steps were measured one after another, not alternately:

| Step | Gain |
|---|---|
| A list's entries come from the transactions that name its owner. A ledger with an upgrade, or without the entry, is still read whole, which finds evictions | Contracts of an asset 5.0 to 3.0 s. Offers 0.20 to 0.09 s in that pair of runs, but the first version had taken 0.08 s earlier, so that is noise |
| Only the events that contain the token or the holder are decoded | A token's holders 8.0 to 6.9 s |
| The row of each transaction in a block also lists contracts, so the selection that decoded all contract calls was deleted | A token's holders 6.9 to 4.7 s; 1,000 contracts 1.6 to 1.1 s. Nothing for the contracts of an asset, since most generated calls name that asset. A holder's excerpt of a recorded ledger takes 0.10 ms, not 0.44 (protocol 23) or 0.15 (26). Segments grow by 0.5% on the generated chain and 0.1% on recorded ledgers |
| The newest version of a contract's balance is selected by its holder | Contracts of an asset 3.0 to 2.1 s |
| A list reads as many ledgers at once as the request was admitted for, not 4 | Meant for stores that are a round trip apart, which was not measured |

The guess that the rows would give a factor of 6 was wrong: an excerpt costs about 0.2 ms for its pages, however few transactions it has.

## What remains

A token's holders cost one excerpt for each holder and ledger, since holders come in the order of their digests and share few ledgers within a batch. One pass over the token's ledgers would read each once,
but needs the sums of all holders in memory, which no cursor can carry. A holder's balance likewise rereads all its events, so that of a busy pool takes minutes (projected: 0.2 ms a ledger). A [cache](past-state-check.md#a-busy-holder-of-a-token) now spares the later requests.
