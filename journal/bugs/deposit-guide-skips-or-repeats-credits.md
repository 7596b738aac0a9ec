# The deposit guide skips or repeats credits

**Found by** a model acting as an independent tester.

**Symptom.** After a connection had ended inside the headers of a reply, the loop credited 0 of 97 deposits and advanced, or lost its position.
A token's loop with the address of an asset's contract credited 6 of 10 deposits a second time.

**Cause.** curl 7.88.1 exits 0 without output after such a reply, and jq accepts empty input. The statement resolves an asset's contract to the asset, and both loops had the same filter.

**Fix.** `fetch_path` succeeds only with one whole JSON value. It uses `jq -n input`, which fails on empty input. A token's loop credits only the types of tokens, so no row belongs to two loops.

**Test.** `TestDepositGuideCreditsEachDepositOnce`, and the scripts `clients/guide_skips_deposits_after_cut_in_headers` and `clients/guide_credits_asset_contract_twice`.

**Cost.** One more jq process for each request.
