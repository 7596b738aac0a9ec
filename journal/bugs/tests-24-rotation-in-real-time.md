# A stall of the machine failed the tests of rotation

## Found by

A review of the tests, and then runs in which the test and all its child processes were stopped for 4 s after every 3 s.

## Symptom

`TestClusterSecretRotatesUnderLoad` failed in both such runs, and `TestEverySecretRotatesDuringASyncWithKills` in one, with status 503 for `/v1/watermark`. `TestTokensAndCertificateRotateUnderLoad` has the same load.

## Cause

The load permitted no 503 without a kill. A read of the watermark has 3 s, and after a stall the voters elect a leader, so the product was right to answer 503.

## Fix

`TestRotationFailsNoQuery` of the simulator runs the same three sequences of steps with the real roles in virtual time, each on three seeds. Its load is the same, and permits 503 only after a kill.
For that, a simulated process has credentials of its own, and a simulated store reads and watches the files of its query port.

The three tests with real processes stay for what only they have: the commands, SIGHUP, the refusal of the old secrets, and `verify`. Their load permits a 503 only after a kill, or if that request took at least 1 s.
A stall causes a 503 only through a timeout of the store, and never shortens a request, so the rule does not depend on the machine's speed. Any other status, and any failed connection or handshake, still fails them.
The simulator also sends SIGHUP to the stores.

The first version permitted every 503 with real processes. A review showed that it missed the last two faults of the table, which the earlier tests had found.

## Test

| Check | Result |
|---|---|
| The new test on 30 seeds | 90 of 90 runs passed |
| A server that offers only its newest secret | Fails both cases with a cluster secret, on every seed |
| An invalid file replaces the previous content | Fails `tokens_and_certificate`, on every seed |
| The three tests with real processes, under the stalls | 6 of 6 runs passed, against 3 of 6 before |
| The same with the rule of 1 s, under stalls of 1.5 to 7 s of all processes or a random half | 18 of 18 runs passed |
| The command answers 503 for 200 ms after SIGHUP | Fails `TestTokensAndCertificateRotateUnderLoad` |
| The stores answer 503 for 100 ms while a process stops | Fails both tests with a cluster secret |

## Cost

A 503 would go unnoticed if it took over 1 s and only code in `cmd/ledgersync` caused it. A process that freezes for 4 s while it stops caused none in the earlier test either.
