# Recovering the watermark without a timeout

## Problem

The first rule waited 5 s for every store after a cold start and then took a majority. Four reproductions moved the watermark
backward: drained stores that booted first (2735, then 2083), a grown node whose empty store connected first (0), an empty
majority (2166, then 0), and a rolled-back store with the newest one late (2210, then 2110). In each, a timeout or a count
stood in for a fact. A coordinator that lacked `replicas` also deleted every second copy, because settings belonged to a process.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What does a leader that has not recovered write to the stores? | Nothing. It schedules and stitches, but has no epoch | An epoch at once: repeated restarts beside stale stores would give a stale membership the highest epoch |
| Which membership is the newest? | The highest `MembershipVersion` | The highest epoch, for the same reason |
| When is a start warm? | After a leadership that had recovered | After any leadership that saved: the next term would skip the rule |
| Can a replacement join beside a dead member? | No, it waits until that one is drained | Yes, up to `stores` connected: members then exceed `stores`, and one has to be evicted when the dead one returns |
| Does a drain lower the count? | In the catalog only | In the records: a rollback of the old members would hide a later replacement. Nowhere: each restart after a drain would wait for the tip |
| May a configuration change settings? | It adds sources and changes nothing | Strictly nothing: restarting with one more mirror is the usual way out of a halt |

## The model

`recovery/model_test.go` runs the real machine against a catalog, up to 5 stores, delayed saves, writes and acknowledgements, warm and
cold restarts, growth, drains and cancellations, 400 steps a history. In one mode any disk returns to any earlier content; in the other,
drained stores return. It requires that no report is below an earlier one of which a copy survives, and that the tip is reported after
the faults end. It finds two planted defects.

The first 2,000 histories passed. Seed 5760 of 40,000 did not: a replacement was counted as heard while the store that it replaced was
subtracted as drained, so a third was not awaited. The two now count once where a record names the members. Where none does, the leader
cannot check the name that an operator drains, and the model assumes that the statement is true.

Seed 70304 found the same double count where no record names the members, so a drain by an unknown name now holds only until the next new store is heard.
Seed 107405 let a new node of two stores start with one member; the first membership now needs a majority of `stores`.

The model also assumes that no newer backup is restored on a store after the leader has heard it, that a catalog is not restored from between a drain and its replacement, and, where drained stores return, that one member
has heard of every drain. Drained stores that form a majority and reach the tip alone cannot be told from a node with one store down.

The final machine passes 120,000 histories in each mode (`-model-seeds 120000`, 628,000 reports). The tests run 500.

## Stores that are refused

With the configuration of a plain `init` (`stores = 1`), a second store waited with an empty disk. After the loss of the catalog it connected first, so one store had
connected and all were empty: the watermark fell from 2047 to 0, and the store with the data was refused. The model never had more stores than `stores`, so it could not find this.

| Case | Decision |
|---|---|
| A store cannot join, or is drained | It receives the identity and every record, like a member, and counts toward no majority |
| A store's name is in use | It receives one record, marked as a duplicate. It does not count as the member that it is named after, and yields its session to that member unless it has stored more since |
| An empty store that never connected comes first | Undetectable. But a member of a disjoint membership with a higher watermark now takes over when it connects, where it was refused unless its `MembershipVersion` happened to be higher |
| Should a spare count toward `stores` at a cold start? | Yes. Otherwise raising `stores` and restarting a single coordinator would withhold status until the tip |

Sending the record to drained stores broke one count: such a store was no longer named by its own record, so it was taken for a replacement and one more store was awaited.
A waiting store that reused a drained name would have become drained with its first record, so the name is now released first.

The model has a third mode with two spares. It assumes that a spare which missed a change of membership does not connect before the members after a cold start.

## The tip

A cold start took a lagging endpoint's latest ledger for the tip (2386, then 2066). Only an explicit error of `getHealth` had counted against an endpoint, and the health was read
after the ledger and every 5 s. The tip is now the `latestLedger` of a reply that says `healthy`. No reply can prove that an endpoint is current, so this stays an assumption.
