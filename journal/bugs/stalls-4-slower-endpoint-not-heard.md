# A current endpoint that was slower than a lagging one was never heard

## Found by

A model acting as an independent tester.

## Symptom

The node reported `synced` and no lag, 40 ledgers behind an endpoint that answered in 700 ms.

## Cause

Each poll cancelled the other calls 500 ms after the first answer.

## Fix

The poll still returns then, but the calls continue for up to 10 s, and the next poll uses their ledgers. Waiting for them would let one hung endpoint delay every poll.

## Test

`TestLateAnswerCountsInTheNextPoll`.

## Cost

The ledger of a slow endpoint counts one poll late. A hung endpoint has several open requests.
