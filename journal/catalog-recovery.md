# Catalog recovery and election time

## Problem

etcd cannot tell an old directory from a current one. With its stock start-up, a member with an empty directory refuses
to start or panics ("tocommit is out of range"), a member with an old one panics or votes with a log that it no longer
has, three members need 2.1 to 2.4 s to the first write, and a failover takes 1.1 to 1.7 s. A short sync takes a few
seconds in all, and no operator may be needed for one lost disk.

## Options

| Option | Result |
|---|---|
| An incarnation counter in the directory, checked by the peers | Not built. It misses a copy taken during the last incarnation, which is the usual old disk |
| Rejoin only after the panic | Not built. The member may vote with its old log first |
| Always re-form from the member with the highest index | Not built. `ForceNewCluster` drops entries whose commit the member has not heard of, so an ordinary restart could lose a confirmed write |
| **Distrust the directory whenever another member leads** | Chosen. Empty, old and current directories take one path, so every restart exercises it |

The chosen rules, in `internal/coordinator/catalog/start.go` and `supervise.go`:

1. If a member leads, it removes the starting member's ID and adds a learner with a new one. The learner starts empty and
   promotes itself after a linearizable read.
2. If none leads, the majority with the highest indexes resumes raft, and the others wait to join. An old directory does
   vote then, since nothing can prove it old.
3. The first start is the same join: the lowest name creates a catalog of one voter. No term begins below a majority of
   voters, so two catalogs cannot both have a quorum.
4. If every member answers and no quorum can form (two empty disks, changed addresses, or 8 s without a leader), the one
   with the highest index re-forms. `Reform` is needed only when members are gone.
5. A directory that fails a page walk, etcd's own load, a value checksum, or three starts in a row is discarded.

The cost: each restart copies the catalog, and until the promotion there are two voters. Losing one of those for good
within that interval needs `Reform`.

## Election time

Three members that start together ask each other for their membership before any of them serves, and then wait out an
election timeout. This explanation is from etcd's source; the two parts were not timed separately. A shorter timeout
would invite elections whenever an fsync stalls the leader's raft loop. So the timeout stays at 0.8 to 1.6 s, and members
poll each other's status. When no peer leads and the old leader is not merely silent, the best-ranked member campaigns at
once, by sending itself `MsgTimeoutNow`.

Measured with real processes, to the first saved write of the new term, on a 32-core machine with a load average of about
15 from other work. The stock figures are from an earlier measurement on the same kind of machine, not alternated with these.

| Event | Stock etcd | Now | Runs |
|---|---|---|---|
| Process start, one member | 0.15 to 1.05 s | 0.06 to 0.07 s | 5 |
| Process start, three empty members | 2.1 to 2.4 s | 0.17 to 0.21 s | 5 |
| SIGKILL and restart of all three | not measured | 0.21 to 0.24 s | 5 |
| SIGKILL of the leader | 1.1 to 1.7 s | 0.14 to 0.19 s | 8 |
| SIGSTOP of the leader | not measured | 0.81 to 1.03 s | 8 |

No unplanned election occurred during these runs or in 30 further seconds of continuous writes at a load average of up
to 27. A one-way partition is tested for safety (`TestUnreachableLeaderIsReplacedAndFenced`) but was not timed. A leader
that can send but hears nothing stops reporting itself as leading after 0.8 s, which makes the others campaign.

## What failed

- A joining etcd lists every member as a voter until it has replayed the log. The first version believed that, never
  promoted anyone, and never led.
- A joining etcd takes its own ID from whichever peer answers `/members`. A lagging follower gave it the ID that had just
  been removed, which would let an empty member use a voter's identity. Only the leader answers now, after a quorum read.
- With two old directories, a member resumed while the leader had lost its quorum but not yet stepped down, and panicked
  on the first heartbeat. It now waits while any peer is the raft leader. A paused leader that wakes can still cause
  that panic; the member then discards its directory and exits once.
- At first every member with a directory resumed. In about one run of nine, two old directories then elected one of
  themselves before the current member won, and lost a confirmed write. Now only the best majority resumes, so the
  current member's vote is needed. If it is unreachable, the two still roll the catalog back, and the stores restore it.
  The table above was measured before this change.
- Re-forming after an address change took 4.5 s, of which 2.4 s were a wait for an election among members that could
  not reach each other. A re-forming member no longer waits.
- A changed byte in a value passes every check of etcd's database, so values carry their own checksum.

## A campaign during the replay

Campaign seed 115 ended a coordinator with "error scanning unapplied entries". etcd applies a batch and compacts its log
before raft's `Advance` counts the batch as applied. A campaign in between scans entries that are gone.

| Option | Result |
|---|---|
| Wait 30 ms after the replay | The first fix. A descheduled raft goroutine outlasts any delay |
| Keep more entries after a compaction | Not built. etcd always compacts index 1, which suffices on a log without a snapshot |
| Let the panic hook return | Not built. raft would campaign without its check for unapplied membership changes |
| Leave it to raft's timeout | Not built. It adds 0.8 to 1.6 s to each restart |
| The `raft.status` expvar | Not built. It is global, and the tests run several members in a process |
| **Read raft's own status, by reflection** | Chosen. The campaign waits until raft's applied index equals its commit index |

`TestCampaignDuringTheReplayDoesNotCrash` first had one goroutine campaign in a loop, and passed without the fix. With 16 it
failed 19 of 20 runs without the fix and none of 20 with it. It also fails if an upgrade of etcd renames the field. raft's own
timeout is not guarded: it needs 16 ticks, and the goroutine that ticks is the one that calls `Advance`.

## Quota and full disks

An exceeded quota raises a persistent alarm that refuses even the write that starts a term. Clearing it needs compaction,
defragmentation and a disarm on every member, for a limit that protects nothing here. The quota is now off.

The first scenario with a full coordinator disk found that etcd's exit keeps the directory, as intended, but that the
supervisor of `sync` gave up after five failed starts if the disk filled in the first 5 s. It now always restarts a
process that names a full disk. If the log is on that disk too, the message is lost and the old rule applies.

## Back to etcd's public API

The fast election needed a self-sent `MsgTimeoutNow`, reflection to guard it, and two uses of our own parsing of the log. Each could
break with any release of etcd. All are gone (commit "Run the catalog on etcd's public API only").

| Was | Now |
|---|---|
| A ranked campaign | raft's own timeout, lowered from 0.8 to 0.7 s. A lone member ticks every 20 ms and elects itself after two ticks |
| The log told whether a directory was a learner's | A marker file, from the join to the promotion |
| The log's last index let an old member discard its directory at once | Nothing. The deadlock timeout, now 5.6 s, re-forms the catalog. After a cold start its content no longer decides a watermark |

Measured in one process (`go test -bench .`, 8 runs) with a timeout of 0.5 s, at a load average of 30 to 200 from other work: a lone member
starts in 0.06 s, three in 0.4 to 1.1 s (was 0.2 s), and a failover takes 0.75 s (was 0.15 s). The timeout then went to 0.7 s, because at a load
of 200 tests that assume a stable leader failed. That was only partly the cause: under `-race` on 2 cores the earlier code fails the same tests.

One hole closed with it. A member that had seen a leader counted as warm even if a rolled-back peer's vote elected it without its latest entries. A term is now cold
if any running voter has resumed its directory.

Later changes of rules 2, 4 and 5: [a failure during a rejoin](bugs/k22-failure-during-rejoin.md), [slow failovers](bugs/a-l-10-slow-failover.md) and
[errors that are not damage](bugs/leads-9-catalog-discarded.md).
