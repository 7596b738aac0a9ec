# Why each known issue remains

The goal was at most three. Eight remain, and none loses data or gives a wrong answer.

| Issue | Why it stays | Detail |
|---|---|---|
| No status if a majority of the voters restarts while a member is absent | The running members cannot tell this from their own rollback, so any watermark could be stale | [Consensus](consensus.md#left-open) |
| The only store cannot be replaced by `store add` once it is read-only | The command would confirm a change that one disk holds. A cold start replaces the store | [Consensus](consensus.md#left-open) |
| Queries fail at a round trip of over 1 s | A watermark and one read from a peer take three round trips, and a request has 10 s. A longer limit would outlast the clients' own | [Slow links](slow-links.md) |
| A bucket's download starts again after a bad piece | Only the whole bucket has a hash, so nothing shows which piece was bad | [Races](transfer-races.md#what-a-race-does-not-cover) |
| The first balance of a busy holder of a SEP-41 token is slow | No ledger entry has that balance in a known form, so it is the sum of the holder's events | [Past state](past-state-check.md#a-busy-holder-of-a-token) |
| A new node waits for a silent source | Each wait is for an answer that changes how the node starts; see below | [Sources](lease-sources.md) |
| An election can take more than 5 s | It showed in one of about 8,000 simulated runs, before the tie-break between pre-votes, and was not examined | [Final check](final-check.md#the-last-changes) |
| A few stores limit a sync on hundreds of workers | It needs a large bucket to be split over several stores | [512 workers](where-the-time-goes.md#what-remains) |

## The start beside a silent source

`sync` ran with a good mirror, the trusted hashes of 1,023 ledgers, and one source that accepts connections and never answers (measured, one run each, on a busy machine).

| Silent source | Seconds to the passphrase | To the first stitched ledger | With the hedge below |
|---|---|---|---|
| None, a second mirror, or a meta source | 0.8 to 1.0 | 0.8 to 1.0 | |
| One of two endpoints | 1.8 | 2.5 | 1.6; 2.3 |
| The only endpoint | 8.4 | 8.4 | 5.2; 8.3 |
| A clone source | 6.5 | 16.9 | 6.4; 16.8 |

`sync` gives the endpoint and a clone source 3 s each, to refuse a wrong configuration before it creates a node. The coordinator gives a clone source 3 s for its segment size, which cannot change later,
and the leader gives it 10 s, since a clone saves far more than that.

A hedge was built and removed. It proved the passphrase from the mirrors once the endpoint had been silent for 1.5 s, instead of 5 s. The sync started no earlier, because the scheduler also waits
for the first poll of the tip, which sets the target that it cuts into chunks.
