# Coordinators at new addresses took over beside the former ones

## Found by

A model acting as a developer, as the remainder of [leader 11](leader-11-half-confirms-replaced-leader.md).

## Symptom

Three coordinators and one of two stores were paused. Three new coordinators drained that store, without `--reform`. The former ones resumed, and reported 2074 after 2102.

## Cause

A new catalog could not tell a loss of the disks from a replacement of coordinators that still run.

## Fix

Each record lists the peer addresses of its catalog. If a majority of those in the newest record is no longer configured, a cold start ends only once a coordinator runs with `--reform`. Otherwise every quorum of the former catalog needs a process of the new one. So two leaders now always take `--reform`.

No rule can do without that statement. The former side has the inputs of a node with one of two stores down, or one of three, which must answer. The new side has those of a node whose other machines are destroyed, which must be recoverable. No message passes between them.

| Rejected | Why |
|---|---|
| A majority for every read | Status stops whenever one of two stores restarts, and a drained majority still confirms |
| `--reform` only for the drain of half of the stores | An empty store under the same name needs no drain, and a store can return to the former coordinators with an old disk |

As the catalog does, this assumes that an address leads to one process. It does not see [a host name that is moved](leader4-4-moved-coordinator-address.md) while the former process keeps its connections.

## Test

`TestCoordinatorAtANewAddressWaitsForReform` and `TestReplacedMajorityOfCoordinatorsBlocksAColdStart` fail without the fix. `half_of_the_stores_confirm_replaced_coordinators.py` showed the bug and passes. `single_coordinator_is_not_fenced.py` now passes `--reform` to its new coordinator.

## Cost

Moving most coordinators, or the only one, takes one start with `--reform`. The record has a new optional field; one of an earlier release lacks it until the first leader writes.
