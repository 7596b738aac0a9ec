# A new leader trusts an endpoint that has stopped

**Found by** a model acting as an independent tester.

**Symptom.** The only endpoint stopped without saying so in `getHealth`. The node refused after 30 s. After a restart of its coordinator it answered 404 for closed ledgers without a time limit, even if the endpoint was below the watermark.

**Cause.** The time of the tip's last rise was in the leader's memory, and a leader that had seen no rise had no doubt. No answer was compared with the watermark.

**Fix.** The summary holds the highest tip and when the node first saw it. `View.InheritAdvance` renews that time only for a ledger that is new to the node.
An answer below the watermark at the start of its poll does not renew the 15 s of the tip. `View.DescribeDoubt` judges both.

| Option | Result |
|---|---|
| A new leader waits for a rise | Rejected unbuilt: up to 5 s more of 503s at every change of leader |
| Judge the ledger's close time | Rejected unbuilt: replayed and simulated networks have old close times |
| The time in the record | Rejected unbuilt: exact, but it changes the consensus format, and the tip may rise without a commit |
| The time in the summary | **Chosen.** It is up to 5 s old, which the 30 s absorb |

**Test.** `TestOnlyANewLedgerRenewsTheAdvanceOfAnEarlierLeader`, `TestAnswerBelowTheWatermarkIsNoEvidence`, and the script `following/new_leader_trusts_frozen_endpoint`.

**Cost.** One more field in the summary. A new leader refuses until the next ledger if its clock is about 20 s ahead of the last one's, and until its next poll if the first answer is below the watermark.
The [remaining limits](../end-of-history.md#limits) are an endpoint that has never moved, and a lost summary.
