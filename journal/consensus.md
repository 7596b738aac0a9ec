# One consensus

## The problem

Release ad0d03ff had two protocols. Embedded etcd elected the leader, and the stores' records were a second, hand-written
quorum protocol that decided safety. The node also inferred its members from a count, and inferred from polls whether a voter had
restarted. 95 of the 408 files in `bugs/` are about where these meet, and the watermark could still fall without any operator:
the leader's host freezes, the other two go on, one of them stops, the other restarts from a copy of its disks, and the first
continues its term. `watermark-recovery.md` and `catalog-recovery.md` describe that design.

One requirement decides the choice. A process with an old disk must catch up before it votes, and cannot tell that its disk is
old. So every restart must count as a loss of memory, which no stock consensus server assumes.

| Option | Verdict |
|---|---|
| External or embedded etcd alone | It detects no rollback, so the stores' layer would stay |
| Stateless coordinators, elected through all stores' records | Hand-written Paxos, and each read asks 64 stores |
| A raft library with its log on disk | An old log votes |
| `go.etcd.io/raft` in memory, with a new raft ID for each process start | Chosen |

A design review proposed the last one, with a randomized model of 300 lines. The sections below record where the
product departs from that proposal, and what went wrong on the way.

## Departures from the proposal

**Only a coordinator leads a cold start.** The proposal let any member. Stores are not told each other's addresses, so on a first
start only a coordinator could. It also means that the only coordinator's disk is always heard, which is the second copy
of the watermark in a node with one store.

**The end of a link is a failure.** A killed process closes its streams. The raft leader then replaces that voter at once, and
the voters of a killed leader stand for election one after another, from 50 ms on. Without this, every kill of the raft leader
costs the reads 1.25 to 2.5 s, where ad0d03ff lost none for a store. It also makes a hand-over at shutdown unnecessary.

**The raft configuration is a function of the live members.** The leader computes the target voters and learners, and proposes the
difference, always as an explicit joint change whose entry carries the whole State. There are no separate rules for adding,
promoting, demoting and removing. A silent learner is removed too, and returns through a snapshot, which is as small as an entry.

**Proposals are compared with the last entry when they are appended,** not when they are applied. A disk holds only the last entry,
which may be uncommitted, and a cold start may adopt it. So each entry must be valid by itself.

**Links carry messages both ways.** A coordinator of ad0d03ff dialed no store, and firewalls may rely on that.

**Timeouts follow the round trip.** Each header echoes the peer's clock. Raft's clock slows down by the same factor, except on an
established leader, whose heartbeats are pipelined. Slowing that one too was the first idea, and would make followers on fast
links time out. Exponential backoff of elections was rejected, because recovery after a long partition would take up to 10 s.

**A read sends no heartbeat to learners.** Raft's `ReadIndex` broadcasts to every node. Those messages are dropped before they are
encoded. A read at a learner costs 6 messages with three voters and 10 with five, with 5 stores as with 64 (measured,
`TestReadCostsOneRoundToTheVotersWhateverTheNumberOfStores`). Concurrent reads of a process share one request.

**The generation is at least the time in milliseconds.** Safety needs only a number above all that were heard, and the search
uses the lowest. With counters, a removed member could return with a higher generation than the group's, and be kept out for good.

## The three faults that the proposal handled worse than ad0d03ff

| Fault | Now |
|---|---|
| A majority of the voters restart together, and every member runs | A cold start, which begins as soon as the last member answers and takes a few round trips. The only coordinator keeps its term. Restarts in turn need none, since a killed voter is replaced within a round trip |
| The same beside a dead store | **Remains.** The node waits, and names the store and `member remove --lost`. The dead store may hold the only newer record, if the others came back with old disks |
| Everything restarts beside a dead coordinator | Continues if that coordinator had been absent for 30 s: the group has then committed that it holds nothing newer. **Remains** if it died in the same failure |

Two other ways to remove the third were rejected. If a cold start needed only the stores, or a majority of the coordinators, the
watermark could fall although an absent coordinator holds a copy. If a coordinator were forgotten after one failure timeout,
every orderly shutdown would forget those that stop first, and a restore of offline backups would not wait for them.

Forgetting has a price: if every store and the leading coordinator are rolled back to a time at which another coordinator was
forgotten, and that one is absent, its newer copy is not heard. The same holds for a store that was added later than every
surviving record, unless `store_names` lists it. That is the assumption in `docs/guarantees.md`. The same mechanism could remove
the second fault, but stores are rolled back together far more often than stores and coordinators are, so it should wait
until the absent store's segments have been copied. `placement.md` describes how that is done now.

A declared loss is kept in the coordinator's memory only. A stored one would outlive the situation that it was made for.

## Wrong guesses

- **The first State of a generation counted as committed,** because raft treats a snapshot so. It is only in memory, and may hold an
  entry that no quorum ever wrote. Found by reading. Nothing is reported now until an elected leader's entry commits.
- **A follower decided itself whether its acknowledgements needed the disk.** A voter with a failing disk then held back the
  acknowledgement of its own demotion, and never heard that it had committed. The leader now marks messages to learners.
- **A leader with a failing disk always handed over.** With two voters the successor could commit nothing, so reads stopped too.
- **Raft's `CheckQuorum` was trusted to end a dead group quickly.** For up to 2.5 s the leader of two voters told a restarted
  partner that it had a quorum, which delayed the cold start. The leader now says so only while a quorum answers.
- **A dead voter beside one with a failing disk stopped the watermark for good,** since replacing either needs a commit. The
  simulator found it in its first 85 runs. After 5 s the leader now gives up its quorum, and a cold start selects other voters.
- **The leader judged its quorum from the nodes of the next configuration.** A previous voter that was being dropped then did not
  count although it answered, and beside one dead store the group stood still for good. A bug script found it. The random histories
  had missed it because they restarted every member at the end, so a second kind now leaves one store dead.
- **A leader was thought never to remove itself,** since it hands over first. But a previous voter can be elected in the middle of a
  change that removes it. It then led from outside the configuration. The new histories found that in 8 of 600.
- **A silent voter was removed even without a replacement,** since two of two is the same quorum as two of three. But it may be only
  frozen, and could then have stood in for another that dies. It now keeps its vote until another node can take it.
- **A coordinator named every store as absent during a plain election,** because followers hear only the leader.
- **`--unsafe` counted the voters in the survivors' records,** which may be old or empty. The search combined declarations with no rollback. Any two members now count as a majority.
- **Every member was assumed to reach the raft leader.** One cut link stopped the sync, so a third member now relays. `independent-check.md` has both.

## The exhaustive search

`internal/consensus/search_test.go` explores every history within small bounds. It runs the product's `round`, `roster`,
`incarnation` and `planConfiguration`. Raft is reduced to its rules, with one uncommitted entry at a time. Any step may be delayed
forever, which covers frozen processes and partitions. A cold start may begin at any time.

The invariants are stronger than a watermark that never falls: the committed records form one chain, and a group that can confirm a
read has the last of them. Histories that lose every named copy of a committed record are left out.

Twelve cases have 28.7 million worlds, and none breaks an invariant (measured; about 110 core-seconds).

| Planted defect | Worlds until found | Steps |
|---|---|---|
| A cold start from only a majority | 11,705 | 17 |
| A cold start that hears only the configured members | 55,802 | 24 |
| A restart that keeps the raft ID | 126,303 | 18 |
| A cold start that does not hear a removed store with a vote | 162,030 | 16 |
| The removal of a running majority without `--unsafe` | 291,470 | 16 |
| No check round | 4,693,648 | 23 |

The last explains why the randomized prototype missed it. Two sealed members must restart, both rejoin the old group as voters
before the others are sealed, and the new group must have a quorum without them. That needs four members and 23 steps in order.

The first version did not finish four-member cases in 150 s. Two reductions fixed that. A seal's reply arrives at once, since its content
no longer changes. All checks happen in one step, since a check that passes later would have passed earlier. It also reported two
false violations: raft IDs overflowed into the next member's, and a late commit whose copies were all gone counted as a divergence.

The search trusts raft and the code around it, so `history_test.go` runs the real machines and library through lost, late and repeated
messages, crashes, old disks, failing disks, freezes, partitions and needless cold starts. 600 histories had 303,672 reads
and 3,878 cold starts, with no lower read, and each made progress after its faults (measured).

## Under a full sync

`sim run` of `public.json` with its faults on a quiet 32-core machine, alternating with ad0d03ff (measured; seconds to synced).

| Cluster and commit | ad0d03ff | Raft |
|---|---|---|
| 1 store, eea4e307 | 48.2, 37.1, 35.5 | 41.2, 34.7, 34.3 |
| 6 stores and 3 coordinators, eea4e307 | 47.3, 45.3, 48.2 | 50.1, 53.2, 41.8 |
| The same, 536e9747 | 47.7, 51.8, 47.5 | 42.1, 43.9, 45.8 |

All compared digests were `fa110ec65175b02e`. Two of the nine runs were not compared: the new check of blame failed them for naming a disk that
really had not answered for 2.5 s. Real disks are now exempt from that check for their latency only.

The six stores share one disk. At eea4e307 a write counted as slow after 1.25 s, and each run showed at least four sets of voters. With 2.5 s there were two to four.
Other changes landed between the two rows, so the gain cannot be attributed to that alone. No log showed a term above 3, and each change of the raft
leader is consistent with a hand-over by a leader with a slow disk; the logs do not state the cause.

Mirror bytes were 1.02 to 1.09 times those needed at eea4e307, and 1.06, 1.08 and 1.14 at 536e9747, against 1.03 to 1.10 for ad0d03ff. The median time
until a live ledger was durable during the sync with six stores was 0.5 to 3.6 s, against 0.4 to 2.3 s. A watermark now takes two commits, and that was not examined.

## Size

The goal was a control plane that is 2,000 lines shorter. It is about 2,100 lines longer. The coordinator lost 2,700 lines and the etcd server, but the
consensus with its links, relay and messages for operators has about 3,000 where the proposal estimated 1,800 for everything, and the replication of receipts and the
migration have about 1,500.

## Left open

With one store and one coordinator, a read-only store blocks every commit, also that of `store add`. A cold start could give the only vote to the coordinator.
That was rejected, because a watermark would then be on one disk, and `member remove --lost` of one member could remove a majority.

A cold start admits every store of `store_names` that no record lists, and needs no commit for that. So the operator can start a store under a new name, list it and restart the coordinator. The new store and the coordinator are then a quorum.
The refusal of `store add` says so, and `read_only_store_is_replaced_in_cold_start.py` tests it. `only_store_is_read_only.py` stays an expected failure. It needs `store add` to succeed before the new store runs, when one disk of two voters can write,
and an exit code of 0 would then state what the loss of that one disk undoes. Letting `store add` force the cold start would save only the restart, and would end a group that still answers reads.

`halted_node_has_no_status.py` also stays. Every process has restarted and one store is absent, so the running members see exactly what they would see after their own rollback, with a higher watermark on the absent store.
Any status with a watermark could be stale, which invariant 4 forbids. The 503 names the halt, the store and the command that removes it.

## Two first cold starts

One run of the real campaign, at a load of 300, ended with a coordinator that refused its own directory. Two coordinators had each completed the first cold start. The second sealed the first before
that one's new State was on its disk, so it saw no instance ID and drew another. The first State then reached the disk, and its ID never matched again.

The mistake was to treat a value of an uncommitted State as permanent. An ID now binds a member only once a coordinator has led the node, which happens after a quorum has written it.
Deriving the ID from the sealed processes would have made the two draws equal, but not if a store restarts between them.

## Cost of the consensus

The fifth version (ad0d03f) and this one each ran `public` with its faults three times, alternately, by the `sim run` command of [One machine](earlier-figures.md#one-machine).
The first row is of commit eea4e30, and the second of 536e974. Cells are the median and range of the seconds to synced. Every run whose digest was compared had the same one.

| Cluster | ad0d03f | With one raft group |
|---|---|---|
| One store and one coordinator | 37.1 (35.5-48.2) | 34.7 (34.3-41.2) |
| Six stores on one disk, and three coordinators | 47.7 (47.5-51.8) | 43.9 (42.1-45.8) |

With one store the raft leader never changed. With six it changed once in two of the three runs, and the voters changed up to three times.
That disk sometimes took over 2.5 s for a sync, after which a voter passes its vote to another store.
