# One owner of the settings

The leader merged its configuration into the record's settings at each step. A configuration could add a source, so the record needed lists of removed mirrors and endpoints, a limit of 4 KiB on each,
a second list for the mirrors of commands, and a run ID by which `sync` undid the commands only once. Several bug scripts are about these lists.

Now the record has one list of each kind of source. The configuration seeds a new node, `settings apply` replaces the settings, and status lists the differences.

## How `sync` applies its flags once

| Option | Verdict |
|---|---|
| The supervisor sends `settings apply` after the start | The leader first works with the old sources: it contacts a mirror that the flags have dropped, and the query port can report `synced` for the old endpoints |
| A flag that makes each start of a coordinator replace the settings | A crash of a coordinator would undo `mirror remove`. The run ID existed for that |
| The supervisor passes the stored revision plus one, and a leader replaces settings of a lower revision | Chosen. It happens before the leadership is built, needs no state in the record, and is the same code as the seed of a new node |

## What remains, and why

- `MirrorConfig.IsAdded`. The manual says that a mirror of `mirror add` outlasts a restart of `sync`, and a halt is ended with such a mirror.
- `LastRemovals`, which has one name. A client repeats a request whose reply was lost, and must not be told that the mirror is unknown. A record of format 1 has no configured sources, so the migration leaves its removals there for the first leader.
- A node without an identity takes the configuration again, until a command changes its settings. A first start with a wrong endpoint ends the coordinator, so no `settings apply` could correct it.
- `mirror add NAME` restores the credentials of a removed source from the leader's configuration, no longer from the record.
- `EstimateReplicas` stays in the leader. A record of format 1 has no `replicas`, the count of copies needs the inventory of every store, and a migration sees one directory.

A configured source that the node lacks is a difference and a warning in the log, but no error: after each `mirror remove` it would raise the alert for errors. Standby coordinators do not report their configurations.

## The search for the identity

The plan was to find the passphrase and the segment size before a coordinator joins the consensus, so that a leader always has an identity. The search did move to package `discovery`, but it still runs under a leader.

- A coordinator with an empty disk learns only from the consensus whether the node is new, and a cold start waits for that coordinator. A search before the join would make an existing node depend on its mirrors.
- The search uses the stores: one that lost only its record has the identity, and their found segments can prove the passphrase.
- `init` could pin both values, but a configuration of ad0d03ff need have neither, and `init` may run where no source is reachable. The search would have to stay for those.
- A search between the election and the leadership would need its own status with the halt, `mirror add`, the audit report, the store commands and both kinds of session. That is a second leader, in place of four tests of `hasIdentity`.

What did go is the assumed size with its confirmation: an unknown size is zero, and an identity is committed only by a leadership that was built with its size.

The simulator found a search that had not ended 45 s after an outage, with one mirror that answers half of the requests with 503. A proof needs three files in a row, each was asked for once, and a failure
moved on to the next checkpoint. A results or transactions file is now retried while no mirror gives a definite answer. That scenario then passed 6 of 6 runs.

## Changed tests

| Test | Fault | Now |
|---|---|---|
| `TestRemovalsOfConfiguredSourcesAreNeverPruned` | Many removals let a configuration add a removed source again | `TestRemovedMirrorsNeverFillTheSettings`, `TestSettingsOutlastAConfigurationAndTheCoordinatorsDisk`, `TestChangedConfigurationIsListedUntilItIsApplied` |
| `TestConfigurationOnlyAddsSources` | A restart with another configuration | `TestChangedConfigurationIsListedUntilItIsApplied`. It adds nothing now |
| `TestSourcesStayRemovedUnderTheNamesOfAnEarlierVersion`, `TestRemovalByAnEarlierVersionKeepsTheOtherLakesOfItsHost` | Removals under the names of release 3652da2 | The same names in `migration`. They no longer repeat a command afterwards, since no list remains for it to change |
| `TestChangingCapsByNameKeepsTheCredentials` | Rotated credentials in the configuration | Still an error for a configured mirror. For one that a command has changed, it is a difference |
| `TestConfigurationThatOverflowsTheRecordIsRefused` | Oversized sources | The same, through `settings apply` and the flags of `sync` |
| `TestContradictedSegmentSizeIsNeverConfirmed` | A step or a store follows a contradicted size | The same two events, through `updateIdentity` |
| Tests and scripts that gave a node its endpoint or mirror by a restart | None | They use `settings set`, or the flag of `sync` |
