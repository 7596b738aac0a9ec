# Choosing mirrors and hedging

**Problem.** Thirty processes share six mirrors without talking to each other. They must fill every mirror, fetch at most
1.15 times the needed bytes, and not let one stalled file hold an in-order consumer for seconds. From one process, a
saturated mirror and a stalled request look alike.

## Design

- Cost is estimated duration times requests in flight. Other processes' load shows in the duration.
- Attempts race only for the first 1 MiB. Verification then runs on one stream, so consumers may have side effects.
  Beyond that, a slow stream is first reconnected with `Range`, which costs no bytes, and then abandoned.
- Failures are counted per file category, because a fork's empty transactions files are correct.
- One first attempt in 16 explores, since the estimate of an unused mirror never recovers otherwise.

## Measurements

`go test -run xx -bench Pools -benchtime 1x ./internal/source/mirror`: headers and transactions of 100,000 ledgers from emulated
mirrors on loopback. The floor of `mirror-bound` is 10.4 s. Single runs on a loaded 32-core machine. Each version bundles
several changes, whose separate gains were not measured.

| Version | mirror-bound, depth 4: time/floor, bytes | depth 16 | 3% stalls: p99, maximum | standard |
|---|---|---|---|---|
| 1. Hedge after a multiple of the estimate; charge the budget afterward | 2.68, 1.048 | 4.28, 1.414 | 2.5 s, 32 s | 2.7 s |
| 2. Charge in advance; judge idle time and rate separately; age unmeasured mirrors; queue hedges first | 1.11, 1.019 | 3.29, 1.056 | 2.5 s, 21 s | 1.3 s |
| 3. Clamp samples; the same mirror is an alternative; trickles bypass the budget | 1.16, 1.038 | 2.94 and 1.91, 1.06 | 0.51 s, 1.9 s | 1.2 s |

## What went wrong

- **Version 1 hedged everything at start-up.** No mirror had an estimate, all requests passed 200 ms together, and the
  budget was charged only when they ended.
- **A window without bytes is not a rate of zero.** A shared mirror sends in bursts that may be seconds apart.
- **Outliers hid the next outlier.** The remaining maxima matched whole files at the trickle rate. The likely cause was
  that one finished trickle raised the estimate, and with it the threshold; version 3 removed them from the stall case.
- **Stalled requests filled the slow-start window**, so their hedges had no slot. With one mirror and 15% silent requests
  a test took 42 s under the race detector, and 4 s after the fix.
- **An endless body was examined only after 1 MiB.** Responses without a length now get a 32 KiB prefix. This did not
  cure the test that prompted it: under the race detector the simulated mirror appears to build its bomb so slowly that
  hedges win every file first. The test now holds the good mirror back until the fault is recorded.

## Saturation and 429

Two weaknesses remained after version 3. With 480 requests queued at saturated mirrors, false hedges used up the budget, and
a real stall then cost 15 to 32 s. Eight pools that shared a mirror limited to four requests starved one another for 8 s.
[mirror-bound.md](mirror-bound.md) has the fixes.

## One hedge rule

The monitor had grown to two kinds of window, an idle limit, a tolerance, a growth factor and a race resolver: 228 lines and
14 constants. It is now one rule in `hedge.go`, 140 lines and 8 constants: a transfer is late when its next 32 KiB take four times
the median of the last 16 first blocks. A late block is itself a sample, so the delay rises under saturation without a rule for
it. A high quantile was considered and not built: with 15% silent requests, late samples would feed it until the stall timeout.

Measured, three runs each, old then new (the first pair side by side), on a machine with a load of 10 to 230:

| Case | Old | New |
|---|---|---|
| Saturated, depth 4: time over floor | 1.08, 1.07, 1.08 | 1.11, 1.08, 1.07 |
| The same: bytes over needed | 1.016 | 1.027 to 1.029 |
| Saturated, depth 16: time over floor | 1.60, 1.32, 1.57 | 1.11, 1.10, 2.59 |
| The same: bytes over needed | 1.007 to 1.012 | 1.036 to 1.057 |
| `standard`: seconds | 1.11, 1.17, 1.15 | 0.62, 0.88, 0.64 |
| 3% stalls: slowest checkpoint in seconds | 1.87, 1.72, 1.32 | 0.51, 0.51, 0.62 |

The rule costs 1 to 5 points of bytes on saturated mirrors and shortens the tail elsewhere. One saturated run waited 23 s for a
checkpoint, because a real stall is hedged only at the stall timeout there. The 429 window, the selection and the blame rules are
unchanged. The pool keeps its own stall check, which needs a minimum rate and excludes the consumer's time.

## Review of the permanent-fault test

The gated form of `TestMirrorFaults` was compared with the original, independently of its author.

**Verdict: not as strict.** The assertions were the same, but the original also showed that a faulty mirror is named while
a responsive one competes with it. Holding the good mirror back removed that.

The original's failure was in the simulated mirror, which compressed its 16 MiB bomb during the first requests, so the
fault that fired was silence. Under the race detector the original `gzip_bomb` case failed 2 of 3 runs, and 0 of 12 once
the bomb was built at start-up (measured). The original is restored unchanged beside the gated form.

## The limits of a hedge

A hedge ends after 32 KiB unless it is ahead or faster. It goes to the same mirror only if the first request is silent, alone, or four times slower than that mirror's other transfers.
Once duplicates exceed 4% of the verified bytes, the delay is four times longer. Each hedge doubles the file's time to the next, up to 10 s. Of a bucket, only the piece that is read next gets one.
A race that a demoted mirror wins counts as a success.
