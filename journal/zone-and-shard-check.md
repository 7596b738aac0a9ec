# An independent check of zones, forgotten stores and index shards

A model that wrote none of these redesigns listed their promises, read the code, and checked the clients' records under faults. Simulated times are virtual. Real processes ran on a machine with a load of about 100.

## Found and fixed

| Finding | Cause | Change | Before | After |
|---|---|---|---|---|
| Queries failed for up to 8 s when a zone failed a few seconds after another had returned | A message that had waited out the fault counted as a round trip. Most pairs of members then exchange nothing, so it slowed raft's clock eightfold for 10 s | A round trip that has risen is measured again at each heartbeat, for that long | 4 of 16 simulated runs over 5 s | 0 of 56, at most 4.9 s |
| That 4.9 s | A silent leader was replaced by raft's random timeouts, and one election in twenty was split. Status takes 1.25 s more | The voters stand in turn, as after a kill, and a waiting voter's random timeout stops | Longest of 500 elections 4.0 s | 1.6 s of 750; queries at most 3.1 s in 30 runs |
| The watermark fell in a cold start, beside a running store that had it | The store had been forgotten and had returned, and all other disks were then rolled back. The round ended with the members that those disks name | The round must include the newest State that was reported, and waits one failure timeout if any store is forgotten | 3 of 3 unit runs | 0 of 10 |
| A shard of another node was adopted, and would prove transactions absent | Its files named only the slice. Found by reading | Their digest includes the node and instance IDs | | |

The third case was outside the manual's promise, and still is if the store is absent or takes longer. A forgotten coordinator got no such wait, since no State lists it.

A second model checked that argument. For an absent store it holds: the other disks, rolled back, equal those of a node to which the store never returned, and that node must start without it. No protocol can tell the two apart.
For a coordinator it does not: the configuration lists them, so a State with fewer shows that one is forgotten. The watermark fell beside a running one in 5 of 5 unit runs, and the same wait now covers it.

The first fix was incomplete, and its test failed once in 150 runs. If a link ended just after its delayed messages, their round trip came back into effect with the peer's next hello, and was not measured again.
With the connections reset at that moment, 33 of about 450 recoveries took over a second, and none of about 480 once a reappearance also starts the measurement.

Options for the first: probing every slow peer all the time would keep all pairs of members connected on slow links. Raising the timeout only after a second sample would delay the adaptation by a round trip, of up to 4 s.

## Tried without a finding

| Promise | Runs | Result |
|---|---|---|
| No wrong "not found", balance or short page from a shard | 46 simulated runs and one real one, with 10 to 12 stores: damaged and deleted shards, old and empty disks, drains, kills and pauses during the copy | Held |
| The watermark is linearizable around a cold start without a zone | 66 simulated runs and one real one. The zone returns during the cold start or never, and others have old or empty disks | Held, without an operator |
| Queries return within 5 s | Real processes, 12 stores, 200 queries a second: 5 frozen zones in turn and a killed one, and the same with partitions | At most 3.2 s |
| No needed copy is deleted | 3,000 random histories of the planner. 40 simulated runs in which drains, failovers and the fault of a store meet the moves after a zone's return | Held. No acting leader was ever `repairing` |
| No 503 in ordinary use | One store on two cores, five kinds of request | None with 60 clients. With 200, over half of the long history pages and statements were refused, as the manual says, and no other kind |
| The same replies through an upgrade and joins | Real processes, once: 10 stores of ad0d03ff with 110,000 ledgers were upgraded and given zones, and two stores joined | All 4,138 replies for hashes, balances and history pages had the release's content. None was a 503 |
| Covers, and balances around a gap | Read only | No defect seen |

The campaign had no cluster with shards, and its clients searched an account's history in one ledger only. With the kind `shards` and longer pages, a planted loss of half of a shard's account entries failed 4 of 4 runs.

## Not covered

- Scenarios cannot add a store, so in the campaign only removals change the slices.
- Status does not name a damaged shard. The store logs it and copies it again.
- A zone that fails within about a second of another's return may still have a majority of the voters. Status says so meanwhile.

## Why the third case stays an assumption

A fix was planned for the rest of that case: a forgotten store returns, holds the newest watermark, and is absent again while every other disk is rolled back to before its return.
No protocol can have both that and a cold start without a lost zone. Take a second history in which the store never returned and nothing was rolled back. The remaining members have the same
disks and configuration in both, and hear the same silence. In the second they must start without an operator, so they do in the first. Waiting longer only moves the line.
The first history has lost every copy of the watermark that the node can know of, which is the first assumption. The data stays correct, and `min_ledger` protects a client.
