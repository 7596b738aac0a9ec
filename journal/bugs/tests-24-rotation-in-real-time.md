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

The three tests with real processes stay for what only they have: the commands, SIGHUP, the refusal of the old secrets, and `verify`. Their load now permits 503 at any time, and no longer counts it as progress.
Any other status, and any failed connection or handshake, still fails them.

## Test

| Check | Result |
|---|---|
| The new test on 30 seeds | 90 of 90 runs passed |
| A server that offers only its newest secret | Fails both cases with a cluster secret, on every seed |
| An invalid file replaces the previous content | Fails `tokens_and_certificate`, on every seed |
| The three tests with real processes, under the stalls | 6 of 6 runs passed, against 3 of 6 before |

## Cost

A 503 that only SIGHUP or the command's own shutdown code causes would now go unnoticed.
