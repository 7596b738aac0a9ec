# An independent check of objects in transfer, raced loads, staged reads and relayed digests

A reader who had written none of them checked the redesigns of [large objects](large-objects.md), [first loads](first-loads.md), [reads](store-reads.md), the [relay of digests](coordinator-scale.md),
[placement](placement.md) and [archive layouts](archive-layouts.md) against [the guarantees](../docs/guarantees.md). No run gave a wrong answer, lost data or moved the watermark back.

## The faults did not reach the new code

No simulated chain had a bucket of 32 MiB, so none of the gate's runs had an object. None had the 513 checkpoints from which the leader leaves digests to the stores.

| Option | Verdict |
|---|---|
| Chains with real objects | One needs about 500,000 transactions and 100 core-seconds a run. Used for two runs with real processes |
| **A lower threshold in the simulator's process, and links with a rate** | Built, as the kind `objects`. A run costs about 12 core-seconds, so the gate draws 20 |
| A rate that all connections of a host share | Not built: bulk data would delay heartbeats, and the store would be lost instead of slow |

In the first draw the mirrors were so fast that in one run the objects were complete after 0.7 s, before any fault. With slow and tampering mirrors, of 180 runs 106 made an object at a store, 26 lost the source of a copy,
21 had a copy that lost its race, 7 an object whose load ended with a wrong hash, and 4 a load that lost its race.
The first `relayed-digests.json`, of 21,000 ledgers, relayed nothing: the leader sends the first 256 digests and the last 256 itself. With 36,000 every run does, as temporary counters showed.

## Findings

| Finding | How it was found | Change |
|---|---|---|
| With a frozen zone, an upload could wait 3 s for the backlog of each of three groups before it began. The watermark should go on within 10 s | Reading. Most simulated segments are too small to need credit | Each request has a third of the stall timeout |
| An upload held a `sync.Mutex` while it waited for credit at a substitute, which stops virtual time | The eighth run of `objects` | A `wait.Mutex` |
| The monitor of a race needs that mutex, and the upload waited for it with its request for credit still pending. Two uploads could wait for each other | Reading; not reproduced | The request ends first |
| A load from an object with a wrong hash started no repair | Known | The reader tells the store, which has the segment checked |
| A gzip object of format 2 was served without a hash | Known | It gets a layout, whose measurement hashes it |
| The checker did not expect a transaction in the history of an account that only a contract call names. The node was right | `contracts-1002` with real processes | It collects every address of the call, by reflection and not with the node's code |

## Promises

| Promise | Way to break it that was tried | Result |
|---|---|---|
| 5: nothing unproven is stored | A load fails or restarts while its encoder and copies follow | The trailer is written only after the hash, and a receiver requires it |
| 1: the archive's bytes | `HEAD`, `GET` and ranges of large buckets while stores are killed and paused | See below |
| Copies in different zones | A rival or a substitute beside a race | A rival avoids the other holders' zones. A substitute may share one if no other zone is left, as before; every run of `objects` ends with all copies placed |
| Linearizable reads | Several read requests in flight; a watermark that is read beside the search | Each read needs a request that was sent after it began. The recorded histories are linearizable |
| "Not found" covers everything | A stage that omits a holder | The stages partition all peers, and the coverage of the replies decides |
| 3: equal digests | A peer fails or is emptied during the relay | Every digest equals that of a run without faults |

## Runs

All on one machine with a load average of 100 to 340, so they measure no speed.

| Runs | Result |
|---|---|
| 160 simulated runs of the earlier kinds, seeds 1001 to 1008 | Passed |
| 12 runs of `objects`, then 240 with the changes, seeds 1001 to 1280 | One hang, above; then passed |
| 300 more of the earlier kinds, seeds 2001 to 2015, after the changes | Passed |
| 6 runs of `relayed-digests.json` | Passed |
| 15 drawn scenarios with real processes, then 8 of `contracts` with the corrected checker | One false violation, above; then passed |
| Two runs with real processes: 516,000 transactions of protocols 19 to 30, objects of real size, six stores in three zones, 6 and 15 faults, 100 queries a second | Passed |
| That chain synced by ad0d03ff and upgraded, then cloned with its digest, and synced anew, with 19 kills and pauses in all | Equal digests, and `verify` passed. All 809 complete replies for the largest buckets equal the archive; 47 more `HEAD` replies had no length, which the manual permits for a derived bucket; that each was one was not checked |

## Tests

Every existing test that these changes edited was read again, and none is weaker. One was deleted with the route that loaded a bucket for an object; `TestObjectIsEncodedAndCopiedWhileItsBucketLoads` has its other assertions.
`TestPagesOfHoldersAdvanceOnASlowStore` now asks only for trust lines, which is what it covered before.

The new end-to-end tests ran five times, and most other new tests 25 times, and many of those two to six times under the race detector. One failed once: a reverse proxy of a test closed a request body that its transport still read.
A separate program reproduced that in 3 of 20,000 requests, and the proxy now buffers the body. The tests of rotation under load permit no status 503, so they depend on a quorum within 3 s of real time.
Two of them passed 24 times each on two overloaded cores.

## Not covered

- Simulated objects are smaller than one block of 2 MiB, so a copy that breaks after its first block is tested only by unit tests.
- Merged offers ran with real processes, but no failure of that query was seen in a run.
- No run had a bucket above 256 MiB, so ranges of independent blocks have only unit tests.
- The changes to balancing were read, and ran in the kinds `drain`, `shards` and `zone`, with few segments.
