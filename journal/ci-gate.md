# The gate

`.ci/run` took about 30 minutes, and two of five runs had failed on a test that depends on timing. Its seven steps ran one after another, and the race detector alone took half of the time.
Every figure below is one run on a machine at a load of 100 to 330, so they are processor seconds, user and system together. Wall times are projected.

| Step | Core-seconds (measured) |
|---|---|
| `lint`, with an empty cache | 420 |
| `package` | 490 |
| `simulate` | about 5,800, from 2.5 for a run |
| `race` | 4,190, of which `query` has 940 |
| `race-commands` | 430. All end-to-end tests had taken [3,940](race-step.md) |
| `faults` | 1,070 |
| `test` | 1,830, of which `cmd/ledgersync` has 820 |

## Sharing the cores

| Option | Verdict |
|---|---|
| Start every step at once | A compiler or the simulator can then delay a real process beyond the product's timeouts |
| Fixed cores for each step | The steps in real time mostly wait, so their cores idle while the simulator needs a third of the whole |
| **Fixed cores for the steps in real time, and the simulator beside them at the lowest priority** | Chosen. Load cannot fail a run in virtual time, and its detector of hangs counts processor time |

`go test ./...` runs last and alone, exactly as the README gives it. The gate had run it with an eighth of the packages at once.

The scripts of open bugs left the gate. They failed it when a bug did not show, which a script that shows it two times in three does in 4% of the runs.

## Tests in virtual time

`internal/testutil/bubble` puts a test's HTTP servers on the in-memory network. That network never blocks a write, so the first test with an endless reply never let time advance; the package adds a window of 2 MiB.
Its ports are above 65,535. A size request of the mirror pool dropped its context's dialer, and with ordinary ports that reached the real loopback interface instead of failing at once.

| Tests | Before | Now |
|---|---|---|
| `Retry-After` in the pool, of a manifest, and in the passphrase search | One request at a time, so no hedge | The default concurrency. All three fail if the header is ignored |
| A faulty mirror beside a responsive one | Fetched again until a rejection appeared | One round of fetches |
| A mirror that throttles after the prefix | Offered no ranges | Offers them again |
| Several endpoints, a trickling endpoint, lookups, silent nodes and stores | Timeouts of the test, from 50 ms to a minute | The product's. Two fields that existed only for tests are gone |
| `TestMirrorScenarios` | 111 clusters of real processes, 256 s on 11 cores, with a real outage of a minute | The same cases and checks in the simulator: 120 core-seconds. It passed 5 of 5 repetitions under load |

The tests of `datalake` stay in real time, except one. They decode batches, and the zstd encoder and decoders that the process shares keep channels of the first bubble that used them.

`scripts/pause-process` stops a test for up to 1.3 s at a time, which is how most of the earlier failures were reproduced. No test of 63 packages failed under it in two runs, at a load of 100 to 330. It does not stop child processes, so it was not run on `cmd/ledgersync`.

## Limits on new code

2,136 lines were longer than 140 columns, and 37 functions had a cyclomatic complexity above 20. Setting `new-from-rev` in `.golangci.yml` would have exempted old lines from every linter,
so the two limits have their own file. A baseline of the old lines would work without history, but is a file of 2,136 entries that every change edits. A checkout without the base commit skips the two limits, and says so.

## A second search for tests that depend on time

A variant of `scripts/pause-process` stopped each test for 30 to 500 ms after every 10 to 150 ms, at a load of 70 to 220. About 30 packages outside the consensus, the coordinator and the store ran up to three times each.
The tests of 12 packages with bubbles also ran with the [overlay's](replayable-runs.md) random order of goroutines, with three or four seeds each. That found no failure. The coordinator's tests did not finish in 400 s on one thread.

| Test | Found by | Cause | Change |
|---|---|---|---|
| `TestHistoryRequestsStayWithinTheBudgetWhenLedgersExceedTheirEstimate` | The pauses, twice | Its 32 requests run in turn, and the last waited for over a minute | Its timeout is `testutil.WaitTimeout`, which is longer under the race detector. Without that it is still a minute |
| Three tests of `datalake` that count requests by source | Reading | A hedge on a busy machine changes the counts. One tried five times | In a bubble, with one attempt |
| `TestScanSlowsDownAfter429` | Reading | It bounds the share of refused requests | In a bubble |
| `TestDownloadsAreRefusedWhileOthersHoldTheMemory` | Reading | A request timeout of 100 ms | In a bubble |

The tests of `objectstore`, `backup` and `platform` stay in real time. Those that were read wait for a condition, or can only pass more easily on a slow machine.
