# A watermark that survives old disks

## The problem

Release c11488c6 called four runs with a lower or stale watermark assumptions. Testers then reproduced them, and found two more. They have three causes:

1. [The coordinators could commit alone](bugs/coordinators-commit-alone.md), and may all lose their disks.
2. [A cold start believed the newest record that it heard](bugs/cold-start-from-old-disks.md), although a later one could be on a member that no old disk names.
3. [A cold start took a name for its voter](bugs/empty-disks-replace-majority.md), although that voter could still run elsewhere.

Each now has one rule, in `consensus/durability.go`, `consensus/recovery.go` and `roster.checkSuccessors`.

## A store saves it first

| Option | Verdict |
|---|---|
| No commit without a store's acknowledgement | An entry that a dying store misses blocks the log, so no coordinator could even claim the leadership |
| Only one coordinator votes beside the only store | Its failure would cause a cold start that waits for it |
| Each read waits until a store has saved the committed watermark | A read-only store that misses the last commit ends status for good, and status must name that disk |
| **A watermark is proposed only once a store has saved its ledgers as `Stitched`** | Chosen. That commit precedes it anyway. If the coordinators were a quorum, a cold start withholds the watermark up to the stores' `Stitched` |

A command is acknowledged once a store has saved it. An added store joins only once an earlier one has saved its name. Otherwise the coordinators could replace the only store while it is dead, and it
would be the node again after the loss of their disks. Each message carries the latest write of a store that its sender knows. Where stores are the quorum, that arrives with the commit and costs nothing.

## The tip rule

No watermark exceeds the target, so a node that has reached a target that it read after its cold start reports nothing lower than before. The question was when to apply that.

| Option | Verdict |
|---|---|
| At every cold start | The simplest and safest. But a restarted node then has no status without a worker and an endpoint, and a restarted sync none until it ends. `coordinators_alone_commit_record.py` rightly requires an answer without a worker |
| Only if a known member is unheard | Misses the store that no old disk names |
| Admit a store only if `store_names` has it, or keep the members beside the configuration | A restored machine has its old configuration too, and deployments mount it read-only |
| Wait for forgotten members after all | The loss of a zone would need an operator, and the unknown store remains |
| **Unless the disks show that they are the originals** | Chosen |

The first two options cannot be mixed by looking at the records: a restart and the rollback of every disk give the same bytes. The file system knows more. Each write of the record stores the file's inode, birth time,
mount, boot and time. A copy has another inode or birth time, and an overwrite in place a later change time. A snapshot of the device has neither, but needs a new mount.

The cold start has the newest record if the original disks meet every quorum of the last voters. It also has every reported watermark if all stores have original disks, by the rule above.
The evidence only ever adds a wait. It gives no vote, and a cold start waits for the same members as before, because an endpoint can lag.

The wait of 1.25 s for forgotten members stays, so that their commands are heard. A member that comes later, or a store's `Committed`, raises `MinWatermark`, which does not depend on an endpoint.

### Which endpoints count

The first version took the first poll of the settings' endpoints. [That poll ends 0.5 s after the first answer](bugs/slow-endpoint-lowers-watermark.md), and
[the settings may be restored too](bugs/restored-settings-hide-network.md). The target is now the highest tip of every endpoint in the settings and in the leader's configuration, each read by its own client.

| Option | Verdict |
|---|---|
| A longer timeout, or a majority of the endpoints | The absent endpoint may be the only current one, so a timeout would still decide a watermark |
| Any endpoint that calls itself healthy | The lagging endpoint of the script does. Stellar RPC does so up to 30 s behind, and a gateway may not offer `getHealth` |
| Count the tip of an unhealthy endpoint, and do not wait | It may have been restored with the node, after it had supplied the lost watermark |
| Follow the configuration's endpoints during a recovery | An operator may have removed one because it led to another chain. Its tip can only delay status, but its hashes would be trusted |
| **Wait for each endpoint, until a command states the endpoints** | Chosen |

The cost: a second endpoint no longer hides a dead one after a reboot, and neither do settings that differ from the configuration. Status names the endpoint, and `settings set network=URL` ends the wait.
The record notes that command in `NetworkGeneration`, so it survives a failover, and does not count for the next cold start. A configuration that was restored with the disks still knows no later endpoint.

### An unfinished sync

A following node catches up in seconds, so it also withholds its watermark after a reboot, and beside any unheard member. A first sync takes hours or days, and may be halted. It withholds only on empty or copied disks.

That leaves a known issue, with a script. A restored snapshot of the devices and a reboot give the processes the same bytes and metadata, so a node that reports watermark W after the reboot reports W after the restore too,
whatever it had reported in between. To prevent that, every reboot would have to hide the watermark until the sync ends, and a halted node would never show one. A rollback of a mounted file system resembles a restart in the same way.

A settled halt does not end the wait. A halt can follow from `transient_timeout`, and a timeout would then decide a watermark. The operator can configure a lower trusted hash instead.

### A superseded original

A tester showed a second known issue: a member runs on another directory, and later returns to its untouched original while every later disk is gone. The file is the one that the member wrote, but not its last.
If all members return to their originals, no byte and no metadata differs from a restart. If the coordinators are empty, none differs from `coordinators_alone_commit_record.py`, which requires an answer without a worker.
Only the tip rule at every cold start would prevent it. So a replaced directory must be emptied.

**No rule has both properties.** Take two runs of one configuration, in which the only store stops at watermark W, and is down for the same time. In run A nothing else happens.
In run B a successor on another machine advances to V > W, and is lost. Both then lose their coordinators' disks, and start the original store and empty coordinators, without a worker.
Every process reads the same files, metadata, clocks and endpoints in both, so it answers alike. It has no ledger above W. Run A must answer, and in run B any answer is below V.
So either A waits for a worker and the tip, or B's successor must never pass W, and then no lost disk can be replaced.

| Attempt | Result |
|---|---|
| The tip rule at every cold start of a following node: `provesNewestState` ends in `return false` | Built. The script passes, also with `--move`. Of the 48 fixed `consensus/` scripts with a network, four then get no status: `coordinators_alone_commit_record`, `drained_stores_return`, `every_command_survives_catalog_loss` and `outdated_members_file`. After `network=none`, each cold start needs a command. An unfinished sync keeps the bug |
| The tip rule only if the coordinators are empty | Not built. That is run A, and `--move` remains |
| A file outside the directory that names the machine's latest one | Not built. It would pass the script, whose successor is on the same machine, and leave the bug for every other machine |
| The tip rule if a worker connects in time | Not built. It would pass the script too, but a timeout would decide a watermark |
| A lease: an original counts for T after its last write, and a successor waits for T | Not built. It needs bounded clock rates, stops the watermark for T at each replacement, and fails run A after T |

`follower_restart_with_one_of_two_stores` also failed in that run, on overloaded cores, with a cold start that waited for the dead store. The change does not touch that wait, and three repetitions passed.

The first is the only one without a wrong answer for a following node. It was not kept, because it turns the plain loss of the coordinators' disks into an outage, to protect against a directory that an operator has both left and returned to.
Under systemd and in containers it applies already, since each start there has a new mount.

### Mount namespaces

A systemd unit or a container gets a new mount ID at each start, so a following node withholds its watermark after those restarts too. That costs seconds, unless an endpoint is down.
Comparing only the boot and the device would end that, but a snapshot that is attached under the same device would then lower the watermark. The wait was kept, as a known issue.

### Commands while the watermark is withheld

Commands used status for their checks and their exit codes, so [the remedies were refused](bugs/withheld-watermark-refuses-settings.md), and [a halt was hidden](bugs/withheld-halt-hangs-commands.md).

| Option | Verdict |
|---|---|
| Status with a flag, or without its watermark | A client that ignores the flag reads a lower watermark, or 0 |
| Skip the checks if status is refused | An endpoint of another chain would be accepted just when the operator is in a hurry |
| **An internal call without the watermark, and the halt as a field of the refusal** | Chosen. The field omits the boundary, which equals the watermark |

The audit report and a backup state a watermark, so a halted node gives neither until the halt or the recovery ends.

A tester suspected that `MinWatermark` has no way out after `network=none` or a lower trusted hash. Neither ends that wait, and that stays: a member has saved that watermark, so a lower one would be a known wrong answer.
A trusted hash or a network that reaches it does end it. The refusal now says so, and `TestWatermarkOfAMemberAboveEverySourceOfTrustIsReachedWithAHigherHash` runs it.

### Not designed out

A cold start beside an absent member could proceed with `RecoveryGeneration` set. Status is a 503 while the watermark is withheld, because clients compare its `watermark` as a number.

## A replaced majority

A cold start now needs `--unsafe` if voters that it has not sealed could be a quorum. A process counts as the voter only at the voter's address, or with the original disk that lists that process.

What remains cannot be fixed. Let Q be a set of members that answers reads without the others, which any node that survives a failure has. Cut Q off, and compare two runs.
In the first, the others have crashed, and Q must answer. In the second, the operator has told them that Q is dead, and they have advanced. Q receives the same messages in both, so it gives the same answer, which is stale in the second.
The others cannot tell that the statement is false, so they can only refuse it always, and then the real loss of Q ends the node. An empty disk at a voter's own address is the same statement: refusing it would
mean an operator for every loss of the coordinators' disks beside one store.

| Attempt | Why it fails |
|---|---|
| A lease: Q refuses reads after T without a coordinator, and the others wait for T | It needs bounded clock rates, ends queries T after the coordinators fail, and does nothing if a coordinator is with Q, as in `unsafe_removal_of_paused_half_answers_stale.py` |
| The network as a witness: Q answers only at the tip | No syncing node could answer, and each read would call the endpoint |
| Fence Q when the link returns | It exists: a member that hears a later generation ends its raft node. The scripts never let the sides meet |

## Costs

| Case | c11488c6 | Now |
|---|---|---|
| Seconds to status after a stop of 5 s: three stores, a ledger each second, the same disks | 0.23 to 0.34 | 0.13 to 0.19 |
| The same on copies of the disks | 0.23 to 0.35 | 0.57 to 0.61 |

Those are measured, four starts each, alternating between the builds on a busy machine. After a longer stop, the wait is the time to catch up.

- A following node that was rebooted has no status, "latest" or "not found" without a worker, an endpoint and enough stores for `replicas`.
- An unfinished sync whose directories were copied, or given to another owner, has none until it ends.
- A new node needs all its coordinators. Moving a majority to new addresses by copying needs one `--unsafe`.
- With three coordinators, commands fail while the only store is down, and a store that replaces it under another name needs a cold start.

## Wrong guesses

- **A voter that was declared stopped was put among the lost members.** The round then did not wait for its successor, and removed it if its seal came last. A repeated test found that.
- **The removal of a store beside restored disks only withheld the watermark.** The node then stayed below its replicas for good, since the old record lacks the replacement. That removal now waits for `--unsafe` or a newer record.
- **Format 3 counted as an unfinished sync,** since it has no `HasFollowedNetwork`. Every existing copy then passed for an original. With a network it now counts as following. Copies of an unfinished sync without one, and of formats 1 and 2, are still not recognized.
- **Only the last voters counted as displaced.** An outdated record has other voters than the cut-off side. If a later record may exist, any two members now count.
- **An empty disk always counted as a loss.** A rival cold start then doubted voters that had just been installed, and withheld an intact sync in 3 of 20 starts. A process that has not restarted has lost nothing.
- **The leader judged by its adopted record,** which can end the recovery one step before the reported watermark rises. Found by reading. The record of the linearizable read decides.

## Checks

With the fixes removed, the simulator's new kinds fail 36 (`old-disks`), 12 (`only-store`) and 30 (`new-hosts`) of 40 seeds each, the first two with a lower watermark. With them, none of 100 fails.

Seeds 700001 to 702000 of each of `members`, `rollback`, `lost-member` and `zone-absence` passed, 8,000 runs in all. The first 1,250 ran on the first version of the guard, and none had the tester's corrections above.
