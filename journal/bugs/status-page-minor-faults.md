# Seven faults of the status page

## Found by

A model acting as a new user of the status page.

## Symptoms, causes and fixes

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "Balances: None" for a contract with only tokens | The state has no balances of tokens | The text names what is absent, and links the tokens. They are not summed unasked, since that reads all of the holder's events | `TestPagePointsFromEmptyBalancesToTokens` |
| No field for another token after a `monitor` token | Only a 401 of the status showed it | Any 403 shows it too, and the polls go on | `TestPageAsksForAnotherTokenIfAScopeIsMissing` |
| A holder or an asset of a past state opened the latest | Each link chose its own ledger | `createStateLink` gives every such link the lookup's **As of** | `TestPageLinksKeepTheLedgerOfAPastState` |
| "synced" at 16 ledgers behind, and no cause without a network | The state tolerates a lag | The badge is `behind` while `/v1/watermark` warns, and "Time left" gives the cause | `TestSyncedNodeThatLagsShowsItsStateAndTheCause` |
| "transaction is not found" for a ledger's hash or a pool's ID | All three are 64 hex digits | The message says what is searched, and how to find the others | `TestPageSaysThatOnlyTransactionsAreFoundByHash` |
| `Character 57 is ""` | A pasted zero-width space | Every field but the memo drops characters without a glyph, also before the check for a secret key | `TestMistypedKeyIsExplained` |
| No status with a token of one request a second | Each poll needed two requests at once | `fetchWithinLimits` repeats a 429, and requests then take turns. The status is polled by itself | `TestPageWorksWithinTheRateLimitOfItsToken` |

## Cost

The charts are updated every 2 s instead of every second. The page of a synced node reads `/v1/watermark` as often, so it sends two requests a second, as before.
