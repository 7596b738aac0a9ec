# Mirror faults end to end

**Problem.** The pool's tests covered every fault, but a halt, a blame or a publication delay also involves the header walk,
the follower and the coordinator. `TestMirrorScenarios` runs 37 cases under three sources of trust with real processes. It
took 90 to 95 s on 32 shared cores (measured), of which 60 s are the outage.

No case gave a wrong digest. These defects were found, by the table, by random scenarios or by reading the code:

| Defect | Cause | Fix |
|---|---|---|
| With the network as the only trust, a 60 s outage halted the node after 40 s | The follower reported the failure of a publication probe, which asks each mirror once. The coordinator took its transient answers to have lasted the transient timeout | After the grace period the follower fetches the real files, with retries |
| Honest mirrors were named for header files | An unanchored walk that began on a fork used the fork's link as an anchor | A mismatch with an unproven hash is held against no one, and such a failure halts nothing unless its link is the proven hash |
| An outage at start-up left no trace in status | The coordinator's own requests were not counted | They are |
| A wrong trusted hash was silent for 5 minutes if one mirror lagged | Only due files were listed | A file with an invalid answer is listed at once |
| An endless bucket at 87 to 1 was read toward the limit of 64 GiB | The limit on the ratio was 100. It showed when another compressor made the test's bomb less dense | The limit is 32. A sample of the reference archives' buckets has 2.2 to 4.8 |
| An invalid `--network` URL was printed with its path and query | Only user information was removed | Only the host is printed |

One expectation was wrong in the first draft: a mirror whose root state file announces a checkpoint, and whose cache
answers 404 for it, is rightly named. A separate test covers checkpoints that are really unpublished.

**Not solved.** No limit on the ratio bounds a bucket that a mirror pads with incompressible records. The header commits to
the hash of a bucket but not to its size.
