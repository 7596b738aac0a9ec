# Answers that are complete, or say what they omit

**Problem.** A model that used the node as an exchange would got replies that succeeded and misled. `getLedgerEntries` ignored `ledger`. A search for memo 1000 gave 5 rows and omitted 12
with the muxed ID 1000. An issuer's statement of its own asset went from 0 to 0 despite thousands of mints. A halted node's page said "No match" with no warning in view. The index could not change.

## Parameters

Each handler under `/v1/` checked its own parameters, so `/rpc`, `/archive/`, `/metrics` and the probes checked none, and RPC's `params` were decoded leniently.

| Option | Result |
|---|---|
| Refuse only names that select data on some route | Lets a gateway's `?key=` pass, but also `min-ledger`, a misspelling that silently loses monotonic reads |
| **A route declares its names when it is added, and one function refuses the others** | It also checks `min_ledger`, so no route can lack it. The page alone allows unknown names, which chat programs add to links |
| `encoding/json` with `DisallowUnknownFields` | Takes the last of two `ledger` members |
| **The v2 decoder with v1's options, without unknown or repeated names** | Its `Number` is a type of its own: with `encoding/json.Number` every `ledger` in a balances request was refused |

The Go and JavaScript SDKs pass their tests. The Python SDK could not be installed, so a test sends the nulls that its request models allow. `getLedgerEntries` got `ledger` in place of a
refusal, since the lookup already took a ledger. `min_ledger` is only in the query string: a batch cannot answer one element with 503.

## Deposits

| Option | Result |
|---|---|
| A note on what was not searched | Support must search twice, and still cannot see a failed payment |
| Failed payments as rows | A program that sums a statement would credit them |
| **Search the memo and muxed keys, and list failed payments and claimable balances separately** | The index already had both keys for every account that an envelope names, whether or not the transaction succeeded |

The first version called that list "not credited", and had one state for a removed claimable balance. A screenshot showed a balance that the account itself had claimed under that heading.
The claim has no memo, so this entry is the only trace of such a deposit. The search now reads the ledger of the removal to see who claimed it.

An issuer's rows have no balance. The supply would be the natural one, but no entry holds it, so a range could not have an opening row. The rows stay out of an unfiltered statement, whose
readers expect a balance in each. A contract's mint names the issuer only inside the text `CODE:ISSUER`, so the candidates are the asset's ledgers that also have the issuer or a mint, burn
or clawback topic. Tests compare the sum of the rows with the trust lines, pools and claimable balances that the SDK reads from the meta.

The first version printed three fixed notes after each statement, and one before the CSV. A script that reads both streams took that for the header. Notes now depend on the rows that were omitted.

## A node that is behind

| Option | Result |
|---|---|
| Refuse "latest" unless the node is ready | Breaks the documented default during a sync, although the answer is right for its ledger |
| The page derives a warning from its polled status | Status has no close time, and the warning would vanish from an old result once the node caught up |
| **`/v1/watermark`, read before each lookup, download and command** | One definition, that of `/readyz`. The notice stays with its result, and goes into a download's file name |

## Times

A time of day without a zone is still refused, now with that cause. Taking it as UTC would give a user who meant local time another day's balance.

## Cost

Measured on `scenarios/public-small.json`, with one node of each build on the same 3 cores, alternately. The machine's load average was above 200, so the figures are the store's CPU
milliseconds for one request: the median and range of 5 rounds, or of 25 where marked.

| Request | ad0d03ff | Now |
|---|---|---|
| Ledger at a time | 0.64 (0.50 to 0.68) | 0.64 (0.49 to 0.68) |
| Account | 0.29 (0.27 to 0.32) | 0.29 (0.25 to 0.30) |
| History, 200 with movements | 13.6 (11.4 to 14.3) | 14.0 (12.4 to 15.1) |
| Statement of 2 kB (25) | 1.6 (1.3 to 2.9) | 1.9 (1.2 to 3.1) |
| Statement of 974 kB (25) | 117 (90 to 147) | 121 (85 to 156) |
| Holders, 1 (25) | 1.0 (0.7 to 1.5) | 1.0 (0.7 to 1.5) |
| Holders, all 166 (25) | 6.2 (5.3 to 7.8) | 6.2 (5.2 to 8.6) |
| Balances, 1 | 1.2 (1.1 to 1.6) | 1.3 (0.9 to 1.4) |
| Balances, 10,000 | 73 (59 to 87) | 63 (60 to 86) |
| `getLedgerEntries`, 1 key (25) | 0.71 (0.53 to 1.12) | 0.74 (0.59 to 1.22) |
| `getLedgerEntries`, 200 keys | 10.7 (9.7 to 11.2) | 10.2 (9.0 to 11.0) |
| `getEvents`, 1,000 | 15.5 (13.7 to 16.6) | 14.3 (12.6 to 18.5) |
| Root state file of `/archive/` | 0.63 (0.56 to 0.76) | 0.61 (0.56 to 0.78) |
| Text memo without a match | 0.60 (0.53 to 0.66) | 0.66 (0.60 to 0.77) |
| Numeric memo without a match | 0.51 (0.49 to 0.65) | 0.66 (0.62 to 0.91) |
| Memo 1000: 5 rows, now 17 | 0.94 (0.78 to 1.33) | 1.64 (1.36 to 1.79) |
| Issuer's own asset: 493 bytes, now 2.2 MB | 1.7 (1.4 to 2.1) | 28 (24 to 33) |

A search without a match has one more index lookup, for the account's existence, and a numeric memo a second key.
